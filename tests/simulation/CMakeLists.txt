slotkv_add_library(simulation slotkv_node slotkv_proxy slotkv_client slotkv_support)
slotkv_add_program(slotkv-simulate slotkv_simulation)
add_test(NAME simulation_seeds COMMAND slotkv-simulate --count $<IF:$<BOOL:${SLOTKV_SANITIZE}>,40,500>)

if(NOT SLOTKV_SANITIZE)
  # Expected to fail: see docs/known-issues.md.
  add_test(NAME simulation_failover_after_clock_step COMMAND slotkv-simulate --seed 700037116)
  set_tests_properties(simulation_failover_after_clock_step PROPERTIES
    PASS_REGULAR_EXPRESSION "liveness: .* with fault isolate-node")
endif()
