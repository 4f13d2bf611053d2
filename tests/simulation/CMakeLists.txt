slotkv_add_library(simulation slotkv_node slotkv_proxy slotkv_client slotkv_support)
slotkv_add_program(slotkv-simulate slotkv_simulation)
add_test(NAME simulation_seeds COMMAND slotkv-simulate --count $<IF:$<BOOL:${SLOTKV_SANITIZE}>,40,500>)
