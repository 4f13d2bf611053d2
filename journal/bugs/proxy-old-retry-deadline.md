# One old request made a proxy answer `CLUSTERDOWN` in an ordinary failover

**Found by** an independent tester (a model). A `WAIT` had waited 20 ms for a paused primary, and then 6 s on it. When that primary was
killed, all clients got `CLUSTERDOWN` at once.

**Cause.** The request kept the deadline of its first wait. At its retry the deadline had passed, which marks the shard as down.

**Fix.** Time on a node does not count, except for up to `unavailable-timeout-ms` before a refusal, so that refusals still end.

**Test.** `TimeOnANodeDoesNotUseUpTheRetryTimeout` in `tests/unit/proxy/cluster_operation_test.cpp`.
