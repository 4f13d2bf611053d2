slotkv_add_library(supervisor slotkv_server slotkv_launch)

slotkv_add_program(slotkv-agent slotkv_supervisor)
if(NOT SLOTKV_SANITIZE)
  target_link_libraries(slotkv-agent PRIVATE jemalloc_archive)
endif()
# The agent contains the server, and `slotkv local start` runs both.
add_dependencies(slotkv-server slotkv-agent)
