# A partial synchronization hid a promoted replica

**Found by** an independent tester (a model). A replica started from a copy of the primary's RDB file, or moved up from a chain. After a promotion, `--follow` from
the former primary exited 0 without the new primary's writes.

**Cause.** Such a replica's first synchronization is partial, and `sync_partial_ok` counted only on a server with a second replication ID.

**Fix.** It always counts. That includes dual-channel replicas, so their separate count is gone. The CLI marks its own partial synchronizations after the source has
accepted them, so a lost marker causes only a refusal.

**Cost.** A first run needs `--confirm-primary` after any reconnection of a replica.

**Test.** `test_partial_synchronization_of_another_replica_hides_no_promotion`.
