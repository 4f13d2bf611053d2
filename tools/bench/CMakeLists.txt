slotkv_add_library(bench slotkv_client)
slotkv_add_program(slotkv-bench slotkv_bench)
