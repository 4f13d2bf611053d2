# A proxied `WAIT` ignored a written slot's new shard

**Found by** an independent tester (a model). It answered 2 while one replica had the key.

**Cause.** The connection recorded shards, not slots.

**Fix.** It records both. Cost: 2 KiB for each connection that writes.

**Test.** `WaitCountsTheReplicasOfAWrittenSlotsNewOwner` in `tests/unit/proxy/cluster_operation_test.cpp`.
