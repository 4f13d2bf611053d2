# The snapshot of an imported server revived keys

**Found by** an independent tester (a model). After `--follow`, or any import from a cluster, an import of a node's `dump.rdb` counted as a new source.

**Cause.** The origin had the replication ID only for a standalone server without `--follow`.

**Fix.** Every run stores the replication IDs of each source shard, from before and after `PSYNC`.

**Cost.** One more `INFO` for each shard. An origin's name has up to 8 KiB, for 340 hints. A shard takes one to three.

**Tests.** `test_snapshot_of_a_followed_source_is_no_new_source`, `test_cluster_and_the_snapshot_of_a_node_are_one_source`.

**Open.** A server without a replication backlog saves no replication ID, and `--scan` creates no backlog. Its file then has nothing that an unrelated
server with the same keys would not save, and a second source must import without `--restart`. No fix was tried. Left to try: a hint with the path from
`CONFIG GET`, which covers only a file that was not copied. `test_snapshot_of_a_scanned_source_is_no_new_source` is expected to fail.
