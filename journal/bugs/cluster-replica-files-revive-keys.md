# The files of a cluster's replica revived deleted keys

**Found by** an independent tester (a model), who imported a primary's append-only file, deleted a key in the target, failed the source over, and imported its URL.

**Cause.** The CLI fetched the file paths of the present primaries only.

**Fix.** It also asks the replicas of the imported shards. An origin's name has 8 KiB, so the paths keep their order, and those of replicas displace none of a primary.

**Cost.** Each replica that does not answer delays the import by another 10 s. With six paused replicas, a second tester (a model) measured 70 and 100 s instead of 10.

**Test.** `test_cluster_is_recognized_by_the_snapshot_path_of_a_replica`.
