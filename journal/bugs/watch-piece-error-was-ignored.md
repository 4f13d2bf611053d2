# A proxy answered `WATCH` with `OK` although a shard had refused it

**Found by** an independent tester (a model), without a fault: a seat was sold twice after one shard's piece of a `WATCH` got `LOCKED`. A second trigger was a failed `WATCH`
after one that a migration had split, which erased the first.

**Cause.** The proxy discards the replies of all pieces but the last, and marked the watch as lost only for some errors. It took a
watch without a circuit for one that had never been answered.

**Fix.** `record_watch_reply` sees every reply to a piece. Any error loses the watch, and a watch that has answered `OK` ends only by the
client. A node also fails the next `EXEC` after a later `WATCH` got `LOCKED`.

**Audit.** The other discarded replies are those of `UNWATCH`, `MULTI`, queued commands, script loads and the adoption of a tracking client.
An error of those fails the request that follows, or closes its circuit.

**Cost.** `EXEC` returns null after such an error, where the earlier keys alone used to decide.

**Test.** `ProxyWatchTest`.
