slotkv_add_program(slotkv-null-shard-bench slotkv_runtime)
