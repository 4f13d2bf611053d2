# A paused shard without messages closed a first subscriber

**Found by** a tester (a model). A shard was paused for 1 to 3 s during the first `SUBSCRIBE` of a node or proxy. When it resumed, the confirmed
subscriber was closed with "has evicted unread messages".

**Cause.** The feed's first request lets the member skip its log, because no subscription has started yet. Its late response counted as a gap
for the subscriptions that had started meanwhile.

**Fix.** `FeedReader` ignores that response once a subscription is released, and asks for the whole log.

**Cost.** One more round trip to that shard. If it has evicted messages, the subscriber is still closed.

**Test.** `SubscriptionStartTest.ShardThatAnswersTheFirstRequestLateClosesNoSubscriber`.
