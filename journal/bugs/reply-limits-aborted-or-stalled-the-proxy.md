# The limits on stored replies aborted or stalled the proxy

**Found by** A model tester of the memory fixes.. Without a fault: the proxy aborted when it closed a client at
`max-output-memory`; one client that did not read blocked all large cross-shard reads; and a watched transaction with 100 KB of
replies never committed beside large reads.

**Cause.** The eviction freed the client's input while later replies of the same link still referred to it. A decision behind an
unread reply kept its reservation. A first attempt was given up whenever another waited, which ends a watch.

**Fix.** The input stays until the next flush. A decision releases its reservation after 100 ms, and its bytes remain charged to
its connection. An attempt with a watch may always keep one window per part. **Open:** clients that read promptly are still closed
at the limit, and a larger watched reply can still starve.

**Tests.** `RepliesForAnEvictedClientLeaveTheProxyRunning` and `WatchedTransactionCommitsWhileLargeReadsWaitInTurn`. The paused
client was checked with the tester's script only.
