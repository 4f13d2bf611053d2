# A refused WATCH stayed registered

**Found by** an independent tester (a model). After a deposed primary had answered `WATCH` with `CLUSTERDOWN`, the connection's next,
unrelated `EXEC` returned null.

**Cause.** The watch is registered when the request runs. The deposition replaced only its held reply.

**Fix.** The replacement also withdraws the request. The watches end once all `WATCH` requests since the last `EXEC` or `UNWATCH` are
withdrawn. If one was confirmed, all keys stay watched, since that transaction must not run unguarded.

**Test.** `TransactionTest.WatchThatADeposedPrimaryRefusesIsNotRegistered`.
