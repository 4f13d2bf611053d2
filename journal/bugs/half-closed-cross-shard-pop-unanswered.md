# A half-closed client got no reply to a cross-shard pop

**Found by** an independent tester (a model), as a regression. `BLMOVE` across shards, or `BLPOP` with an empty first key, took
nothing and had no reply after `shutdown`, although an element was there.

**Cause.** The proxy took each step after a pop's first for a wait, which a close ends.

**Fix.** A cross-shard pop has waited once it has blocked, has repeated a probe, or has run for 100 ms, as for a delayed pipeline.

**Cost.** A close looks the same, so a client that closes within those 100 ms can take an element.

**Test.** `CrossShardPopTest.ClientThatHalfClosesGetsAnAvailableJob`.
