slotkv_add_library(commands slotkv_protocol slotkv_rdb slotkv_replication slotkv_transfer
                   PRIVATE lua_archives)
