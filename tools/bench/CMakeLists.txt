slotkv_add_library(bench UNITY slotkv_client)
slotkv_add_program(slotkv-bench slotkv_bench)
