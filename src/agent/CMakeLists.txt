slotkv_add_library(agent slotkv_wal)
