# A migration silently lost shard messages and channels

**Found by** an independent tester (a model). A lagging replica sent `sunsubscribe` before up to 515 acknowledged messages.
node-redis lost up to 31 of 1,000 channels in a rebalance.

**Cause.** The gossiped map ended the subscription ahead of the log. node-redis 6.4 takes the push for a reply whenever a command
is pending.

**Fix.** The subscription ends once the log shows the loss and its messages are delivered, or is closed after 2 s. A node-redis
connection is closed instead, and then follows `MOVED`. Closing at once still lost 7 channels, because the library forgets an
`SSUBSCRIBE` that a close interrupts. So the node waits until the connection is 1 s old and has no unread request, for at most 3
s.

**Cost.** node-redis subscribes to all its channels of that node again, and misses their messages meanwhile.

**Tests.** `PubSubTest.LaggingReplicaEndsAShardSubscriptionBehindItsLastMessage` and
`PubSubTest.NodeRedisSubscriberIsClosedWhenTheSlotLeaves`.
