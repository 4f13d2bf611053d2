# The proxy ran one slow read on all three members

**Found by** an independent tester (a model). A `SINTERCARD` of 0.75 s stopped the shard's writes for 1.5 s.

**Cause.** A busy replica is as silent as a paused one. The proxy sent the read to the other replica after 20 ms, and to the primary
after another 500 ms.

**Fix.** A stream with an expensive request is not hedged. It, or one that was already hedged, leaves a replica after 500 ms only if the
primary, which receives busy signals, no longer reports that replica as up. Cost: if only the proxy's link to the replica is cut, such a
read waits for 5.5 s.

A read of one large collection was still hedged once, which left two members busy. Not hedging `HGETALL` at all would have made every
cart read wait 500 ms for a paused replica. So before it moves a command that is not `fast`, the proxy asks the primary for the key's
`MEMORY USAGE`, and treats the read as expensive from 16 MiB. Cost: one more round trip for such a hedge, and no hedge for a short range of a
large key. It first asked the other replica, and a tester showed that a proxy that reaches neither then waits for 5.5 s.

**Test.** `ExpensiveReadStaysOnAReplicaThatItsPrimaryHears`, `ProxyUnhedgedReadTest` and `ProxyLargeKeyTest` in `tests/unit/proxy/replica_read_test.cpp`.
