# Two identical add-shard commands left shards that did not exist

**Found by** an independent tester (a model). After two simultaneous `add-shard` commands with six nodes, `check`, `rebalance` and `remove-shard` failed.
Two `create` commands made two clusters.

**Cause.** Each command drew its own IDs, and won the `BOOTSTRAP` of one primary.

**Fix.** The shard and cluster IDs derive from the new nodes' IDs, which are random for each unconfigured process. Both commands send the same plan, and
`BOOTSTRAP` is idempotent. No cost.

**Test.** `test_concurrent_add_shard_commands_leave_no_planned_shard`.

**Overlapping nodes.** Commands with different but overlapping nodes, or another placement flag, still conflicted. Each now locks all its nodes
before it reads their states (`NodeLock`): it names its connections, lists the names, and withdraws if it finds another command's.
A reservation in the server was rejected, because released servers lack it and it needs an expiry. A connection ends with its process.

**Cost.** Four more round trips to each node. A stalled command blocks others until it is ended. Nodes beyond half of the descriptor
limit are not locked, since the pool closes their connections.

**Test.** `test_add_shard_commands_with_overlapping_nodes_leave_no_planned_shard`.
