# Two identical add-shard commands left shards that did not exist

**Found by** an independent tester (a model). After two simultaneous `add-shard` commands with six nodes, `check`, `rebalance` and `remove-shard` failed.
Two `create` commands made two clusters.

**Cause.** Each command drew its own IDs, and won the `BOOTSTRAP` of one primary.

**Fix.** The shard and cluster IDs derive from the new nodes' IDs, which are random for each unconfigured process. Both commands send the same plan, and
`BOOTSTRAP` is idempotent. No cost.

**Test.** `test_concurrent_add_shard_commands_leave_no_planned_shard`.

**Open.** Concurrent commands with different but overlapping nodes, or another placement flag, still conflict.
`test_add_shard_commands_with_overlapping_nodes_leave_no_planned_shard` is expected to fail. No fix was tried. A command could reserve all its
nodes, in the order of their addresses, before its first `BOOTSTRAP`.
