slotkv_add_library(server slotkv_net)
