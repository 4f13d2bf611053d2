slotkv_add_program(slotkv-null-hosts-bench slotkv_null_shard)
