slotkv_add_library(cli UNITY slotkv_client slotkv_commands slotkv_topology)

slotkv_add_program(slotkv slotkv_cli)
