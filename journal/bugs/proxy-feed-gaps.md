# A proxy's subscribers lost messages, or got them out of order

**Found by** independent testers (models). After a reset of the proxy's link to a primary, some committed messages never arrived. After
a stall of 50 ms, a logged message overtook an earlier unlogged one. A replica read missed the change that an event had announced.

**Cause.** A feed did not say where it began, so the first batch of a reopened feed made the replicas' older batches look like
duplicates. The primary's unlogged batches were delivered whenever they came. Messages did not advance a read position.

**Fix.**

- The reply to `PUBSUB FEED` names the node's log position, and a node that skips entries closes its feeds. The proxy delivers a
  batch only when some feeds cover all earlier entries. It asks idle feeds for their position, and closes its subscribers at a gap.
- A replica that loads a snapshot closes its own subscribers for the same reason.
- A replica's copy waits up to 1 s for the primary's feed. After that, the unlogged messages that it has overtaken are dropped.
- The replica reads of a connection that has subscribed require the position of the last delivered batch.

**Cost.** While the link to a primary stalls, messages are up to 1 s late instead of 50 ms. A proxy that loses all members of a shard
closes its subscribers once it is back, even if the missed entries had no message.

**Tests.** `tests/unit/proxy/feed_merger_test.cpp`.
