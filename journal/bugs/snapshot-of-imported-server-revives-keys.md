# The snapshot of an imported server revived keys

**Found by** an independent tester (a model). After `--follow`, or any import from a cluster, an import of a node's `dump.rdb` counted as a new source.

**Cause.** The origin had the replication ID only for a standalone server without `--follow`.

**Fix.** Every run stores the replication IDs of each source shard, from before and after `PSYNC`.

**Cost.** One more `INFO` for each shard. An origin's name has up to 8 KiB, for 340 hints. A shard takes one to three.

**Tests.** `test_snapshot_of_a_followed_source_is_no_new_source`, `test_cluster_and_the_snapshot_of_a_node_are_one_source`.

**After `--scan`.** A server without a replication backlog saves no replication ID, and a scan creates no backlog. A scanning run therefore stores the path
from `CONFIG GET dir` and `dbfilename`, which a later file import matches. A plain hint would relate all servers that save to a default path, so
the alias also contains the source's digest. It costs two `CONFIG GET` for each scanned shard, and `--restart` for an unrelated file at that path. The tests are
`test_snapshot_of_a_scanned_source_is_no_new_source` and `test_scanned_sources_with_equal_snapshot_paths_are_unrelated`.

**Open.** The file is not recognized at another path, or if the server forbids `CONFIG`. It then has nothing that an unrelated server with the same keys would not
save, and a second source must import without `--restart`. Matching key names would refuse such a source. Creating a backlog needs the `PSYNC` that a scan
avoids, and the server frees it after `repl-backlog-ttl`. `test_moved_snapshot_of_a_scanned_source_is_no_new_source` is expected to fail.

**Other orders and append-only files.** Another tester (a model) showed the revival for a file and then its server, and for append-only files in any order. Every run
of a server now reads the RDB and AOF paths of its primaries before planning, stores them, and matches them with the paths of earlier files. The tests are
`test_server_of_an_imported_snapshot_is_no_new_source` and the next four. It costs up to five `CONFIG GET` for each shard, and 43 bytes of the origin's name for each distinct path.
After a file at a default path, an unrelated server with that default needs `--restart`. A moved file, or a replica's at another path, stays open as above.
