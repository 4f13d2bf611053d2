slotkv_add_library(client UNITY slotkv_runtime)
