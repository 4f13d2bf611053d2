# A cluster-wide command ended a proxied `WATCH`

**Found by** an independent tester (a model). `WATCH`, `SCAN` and `EXEC` sold a seat twice.

**Cause.** The proxy wraps `SCAN`, `KEYS`, `DBSIZE`, `RANDOMKEY` and `FLUSHALL` in its own transaction, and sent that on the
stream that held the client's watch.

**Fix.** The rounds of an operation have their own stream for each shard. The pipeline is empty then, so the order holds.
Marking the watch as lost would make such a retry loop endless. No cost.

**Test.** `WatchOutlastsCommandsThatCoverTheCluster` in `tests/unit/proxy/transaction_test.cpp`.
