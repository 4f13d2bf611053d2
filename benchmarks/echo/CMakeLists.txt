slotkv_add_program(slotkv-echo-bench slotkv_runtime)
