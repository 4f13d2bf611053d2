slotkv_add_library(server slotkv_node slotkv_runtime)

slotkv_add_program(slotkv-server slotkv_server)
if(NOT SLOTKV_SANITIZE)
  target_link_libraries(slotkv-server PRIVATE jemalloc_archive)
endif()
