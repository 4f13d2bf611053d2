# A pipelined `PUBLISH` overtook its connection's `SUBSCRIBE`

**Found by** an independent tester (a model). On a RESP3 connection to a proxy, both succeeded, but the message never arrived.

**Cause.** An unconfirmed subscription held the connection's output and socket reads, but not the requests in its buffer.

**Fix.** A request that goes to a node waits for the confirmation.

**Test.** `RequestWaitsForThePipelinedSubscriptionBeforeIt` in `tests/unit/proxy/cluster_operation_test.cpp`.
