slotkv_add_library(null_shard slotkv_runtime)
slotkv_add_program(slotkv-null-shard-bench slotkv_null_shard)
