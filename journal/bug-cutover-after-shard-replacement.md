# A cut-over misses a failover after all target shards are replaced (open)

**Found by** an independent tester (a model). A run of `--follow` detected the failover of a standalone source. After `add-shard`, and
`remove-shard` of every earlier shard, the same command exited 0 without the promoted replica's writes.

**Cause.** The addresses of the source's replicas are aborted jobs, which stay with their shard.

**Considered, not implemented.** An origin would move with its slot, but needs a commit, which publishes reserved slots. Without a record, the run
looks like a first one, so a refusal would apply to every cluster that has removed a shard. A fix needs a new record in the handoff.

**Test.** `test_replica_of_an_earlier_run_is_verified_after_all_shards_are_replaced` is expected to fail.
