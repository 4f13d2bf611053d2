# The limits on stored replies aborted or stalled the proxy

**Found by** A model tester of the memory fixes.. Without a fault: the proxy aborted when it closed a client at
`max-output-memory`; one client that did not read blocked all large cross-shard reads; and a watched transaction with 100 KB of
replies never committed beside large reads.

**Cause.** The eviction freed the client's input while later replies of the same link still referred to it. A decision behind an
unread reply kept its reservation. A first attempt was given up whenever another waited, which ends a watch.

**Fix.** The input stays until the next flush. A decision releases its reservation after 100 ms, and its bytes remain charged to
its connection. A part on a circuit with watches discards a reply that does not fit, instead of closing the circuit, so the attempt
waits in turn like any other. The first fix, one free window per part, still starved replies of over 256 KiB.
[Clients that read](proxy-closes-reading-clients.md) were closed at the limit too.

**Cost.** A discarded reply is read again.

**Tests.** `RepliesForAnEvictedClientLeaveTheProxyRunning` and both `WatchedTransactionCommitsWhileLargeReadsWaitInTurn` tests. The paused
client was checked with the tester's script only.
