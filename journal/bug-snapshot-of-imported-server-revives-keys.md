# The snapshot of an imported server revived keys

**Found by** an independent tester (a model). After `--follow`, or any import from a cluster, an import of a node's `dump.rdb` counted as a new source.

**Cause.** The origin had the replication ID only for a standalone server without `--follow`.

**Fix.** Every run stores the replication IDs of each source shard, from before and after `PSYNC`.

**Cost.** One more `INFO` for each shard. An origin's name has up to 8 KiB, for 340 hints. A shard takes one to three.

**Tests.** `test_snapshot_of_a_followed_source_is_no_new_source`, `test_cluster_and_the_snapshot_of_a_node_are_one_source`.
