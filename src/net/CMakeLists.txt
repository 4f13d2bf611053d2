slotkv_add_library(net slotkv_node)
