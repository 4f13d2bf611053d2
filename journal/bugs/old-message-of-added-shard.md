# A subscriber got an old message of an added shard

**Found by** a developer (a model), from the code of [an earlier fix](subscription-start.md). A proxy's map lacked a new shard, which published
and whose clock then ran slow. A later subscriber got that message once the proxy had learned of the shard.

**Cause.** A subscription started at the beginning of an added shard's log if it had a barrier anywhere before the consumer knew that shard.
Only the message's age showed that it was later.

**Fix.** A new shard publishes only once it has the catalog, which it gets from a primary that knows it, and stores that in its log. Each member
names the shards of its map in its responses, as dependencies without a position, which 0.4.0 accepts too. So a subscription has preceded a
shard if it had started in all others before any named it. Otherwise a message before its barrier closes it.

The age remains as a second condition. It alone decides if no remaining member reports what the catalog's sender knew: the members run 0.4.0,
or the sender was removed. A failover of the sender is harmless, because it stores each new shard in its log at once.

**Cost.** `PUBLISH` on a new shard waits for its catalog, like a write. A subscription that is made during an addition, or beside a shard that is
down, is closed if the new shard has a message for it before its barrier. A change of a feed's dependencies carries about 12 bytes for each shard.

**Tests.** `AddedShardTest`, where `OldMessageArrivesWithASlowClockIfMembersNameNoShards` is an expected failure. No test removes the sender.
The age also [closes recent subscribers](added-shard-closes-recent-subscribers.md).
