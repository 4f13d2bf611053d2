slotkv_add_library(supervisor slotkv_server slotkv_launch)

slotkv_add_server_program(slotkv-agent slotkv_supervisor)
# `slotkv local start` runs both.
if(NOT SLOTKV_PROFILE)
  add_dependencies(slotkv-server slotkv-agent)
endif()
