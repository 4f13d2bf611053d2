# A cut-over missed a failover after all target shards were replaced

**Found by** an independent tester (a model). A run of `--follow` detected the failover of a standalone source. After `add-shard`, and
`remove-shard` of every earlier shard, the same command exited 0 without the promoted replica's writes.

**Cause.** The addresses of the source's replicas are aborted jobs, which stay with their shard.

**Fix.** `remove-shard` copies those jobs to the remaining shards before it retires one.

**Cost.** If the shard has such jobs, its removal waits until another shard accepts an import.

**Test.** `test_replica_of_an_earlier_run_is_verified_after_all_shards_are_replaced`.
