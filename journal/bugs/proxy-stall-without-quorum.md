# A shard without a quorum stalled a proxy connection

**Found by** an independent tester (a model). 30 pipelined reads took 30 s.

**Cause.** Each request waited 1 s at the former primary. Its refusal closed the stream, and the next began a new wait.

**Fix.** The proxy's view says that it has already waited, so a node without a primary refuses at once, and all requests of
that stream fail together. The requests still reach the node, so the first one after the recovery succeeds. No cost.

**Test.** `ShardWithoutAQuorumDelaysOnlyTheFirstRequest` in `tests/unit/proxy/routing_test.cpp`.
