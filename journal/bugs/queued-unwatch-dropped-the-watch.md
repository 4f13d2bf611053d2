# An `UNWATCH` inside a cross-shard `MULTI` dropped the watch

**Found by** an independent tester (a model): a quarter of such transactions overwrote a rival's write.

**Cause.** `UNWATCH` kept the watches only inside an open `MULTI`, which a part does not have. An attempt that met a lock ran again unwatched.

**Fix.** It has no effect in any transaction.

**Cost.** None.

**Test.** `ProxyWatchTest.QueuedUnwatchKeepsTheWatchForTheNextAttempt`.
