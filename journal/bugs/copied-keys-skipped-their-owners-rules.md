# Writes to copied keys skipped the rules of their owner

**Found by** independent testers (models). Such writes passed `CLIENT PAUSE`, `min-free-disk-space` and backpressure, exceeded `maxmemory`, and
emitted events by the decider's setting. A full shard refused their deadlines. A script's `SPUBLISH` was logged on the decider, and `keymiss`
events survived a rollback. A comparison with one shard then showed that the probes of a pop across shards emitted them too.

**Cause.** The prepare of an export has no command, so admission saw no write, and the owner applies an outcome unconditionally.

**Fix.** The owner admits the export as a write, and its vote carries the result. Its prepare reserves an allowance of memory, which the proxy
raises when the decider needs more. The outcome returns all notifications. A prepare's reservation now also counts within its own batch.

**Rejected.** Granting all free memory without a reservation cannot bound several deciders. Moving the decider to the channel's shard breaks the
order of a pipeline.

**Cost.** A copy that grows by over 4 KiB beyond the request's size takes a second attempt. With `keymiss` events on, a cross-shard read of an absent
key takes locks. On a low disk, a script can only delete a large copied key, because any other change logs its whole value.
 A script must declare a shard channel of another shard, like a key. Proxies of 0.4.0 get only the fixes of pauses and messages.

**Tests.** `OwnerRulesTest` runs each rule on the plain, prepared and copied path. `PartMemoryTest.DecidersShareTheParticipantsFreeMemory`.
