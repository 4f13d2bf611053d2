# An added shard closed the subscribers from just before it

**Found by** a tester (a model). Of 18 subscribers on nodes that were confirmed 50 ms before `add-shard`, 8 were closed at the new shard's
first `PUBLISH`. None was at 300 ms.

**Cause.** The message's age must show that it follows the subscription, and has a margin of an eighth for the clocks' rates. The margin grows
until the subscriber's process reads the new shard. The simulator shows that with a delayed map.

**Failed attempt.** Without the age condition, the tester's script closed 0 of 36 such subscribers instead of 21. But where members name no
shards, as in 0.4.0, a subscriber then gets a message from before its subscription even with correct clocks:
`OldMessageDoesNotArriveIfMembersNameNoShards` fails. That is worse than a close.

**Fix.** The added shard names [its witness](old-message-of-added-shard.md), which replaces the age.

**Cost.** See there.

**Test.** `AddedShardTest.SubscriptionFromShortlyBeforeTheShardGetsItsFirstMessage`.
