slotkv_add_program(slotkv-echo-bench slotkv_runtime)
target_sources(slotkv-echo-bench PRIVATE pipelined_echo_client.cpp)
