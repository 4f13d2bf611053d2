slotkv_add_library(cli slotkv_client slotkv_topology)

slotkv_add_program(slotkv slotkv_cli)
