slotkv_add_program(slotkv-log-sync-bench slotkv_wal)
