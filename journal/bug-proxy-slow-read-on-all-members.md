# The proxy ran one slow read on all three members

**Found by** an independent tester (a model). A `SINTERCARD` of 0.75 s stopped the shard's writes for 1.5 s.

**Cause.** A busy replica is as silent as a paused one. The proxy sent the read to the other replica after 20 ms, and to the primary
after another 500 ms.

**Fix.** A stream with an expensive request is not hedged. It, or one that was already hedged, leaves a replica after 500 ms only if the
primary, which receives busy signals, no longer reports that replica as up. Cost: if only the proxy's link to the replica is cut, such a
read waits for 5.5 s. A read of one key is still hedged once, and its time is linear in that collection.

**Test.** `ExpensiveReadStaysOnAReplicaThatItsPrimaryHears` in `tests/unit/proxy/replica_read_test.cpp`.
