# A proxied `WAIT` inside a transaction counted another shard's replicas

**Found by** an independent tester (a model), from the code. It answered 2 although the connection's write had one replica.

**Cause.** The whole transaction runs on one shard, which is arbitrary without a key.

**Fix.** Without a key it runs on the shard that the connection has written to. If any earlier write is on another shard than the
transaction, it gets `CROSSSLOT`. Cost: such an `EXEC` waits for the connection's earlier replies.

**Test.** `WaitInATransactionCoversAllWritesOrIsRefused` in `tests/unit/proxy/cluster_operation_test.cpp`.
