# A subscriber got an old message of an added shard

**Found by** a developer (a model), from the code of [an earlier fix](subscription-start.md). A proxy's map lacked a new shard, which published
and whose clock then ran slow. A later subscriber got that message once the proxy had learned of the shard.

**Cause.** A subscription started at the beginning of an added shard's log if it had a barrier anywhere before the consumer knew that shard.
Only the message's age showed that it was later.

**Fix.** A new shard publishes only once it has the catalog, which it gets from a primary that knows it and has stored that in its log. Each member
names the shards of its map in its responses, as dependencies without a position, which 0.4.0 accepts too. The new shard stores that sender as its
*witness*, with its term, and reports it in its feeds. A subscription has preceded the shard if it had started in the witness before any member named the shard,
and in no later recovery epoch. Otherwise a message before its barrier closes it. A sender with a member of 0.4.0 is no witness.

The first version asked for a start in all other shards, and for the message's age. The age alone then decided if the members ran 0.4.0, or the sender had been
removed, and it [closed recent subscribers](added-shard-closes-recent-subscribers.md). No clock is involved now.

**Cost.** `PUBLISH` on a new shard waits for its catalog, like a write. If the new shard has a message before its barrier, that closes a subscription that was made
during the addition, while the witness was down, or before an addition during an upgrade. A change of a feed's dependencies carries about 12 bytes for each shard.

**Tests.** `AddedShardTest` and `UpgradeAddedShardTest`. No test recovers the witness.
