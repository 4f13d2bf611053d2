# The removal of a shard crashed another command

**Found by** an independent tester (a model). `remove-shard` ended with SIGSEGV while another one removed an empty shard. No data is lost.
[Serializing removals](concurrent-shard-removals.md) hid that case, but not the same one of `rebalance`.

**Cause.** `print_plan` dereferenced `find_shard` for an ID from an earlier read of the map.

**Fix.** The CLI resolves such IDs with `copy_shard_record`, which fails with "the cluster has no shard". It replaces the unchecked lookups of `rebalance`,
`remove-shard`, `replace-node`, the wait for a healthy shard, the import's dry run and `backup`, which reads the map again instead of failing. Only the crash
of `print_plan` was reproduced. The status report takes its IDs from the same snapshot, and is unchanged.

**Test.** `test_rebalance_fails_cleanly_if_any_read_of_the_map_removes_a_shard`.
