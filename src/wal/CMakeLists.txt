slotkv_add_library(wal slotkv_util)
