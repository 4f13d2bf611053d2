slotkv_add_program(slotkv-pubsub-bench slotkv_bench)
