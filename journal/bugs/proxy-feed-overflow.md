# A burst of PUBLISH was silently lost to a proxy's subscribers

**Found by** an independent tester (a model). Without a fault, a subscriber got 1,187 of 16,000 messages and stayed connected.

**Cause.** Publishers did not wait for feeds, so the node closed the feed at `max-subscriber-output`. Unlogged messages have no log position,
so the proxy saw no gap.

**Fix.** A `PUBLISH` outside transactions waits while a matching feed is 4 MiB behind and makes progress, as it does for a node. The reply to
`PUBSUB FEED` counts the node's unlogged publications. If a feed is reopened on the same link and that count has changed, the proxy closes
its subscribers. In the simulator, that closed them whenever a node published while it recovered, because a node also closed its feeds after
skipping entries. It now sends an empty batch with its new position instead.

A second tester lost messages behind a slow script: a replica's copy had overtaken them in the primary's backlog, and the proxy dropped them to
keep the order. It now closes its subscribers then.

**Cost.** A slow link to a proxy slows the publishers of its channels. The count ignores the filter, so the close can be needless. That is **open**
(`OverflowingFeedThatHasLostNothingClosesNoSubscriber`, an expected failure). No fix was tried: the reply would have to say which messages the closed feed dropped,
which changes the link format.

**Tests.** `PublishersWaitForASlowFeed`, `UnloggedMessageOfAnUnreachablePrimaryIsNotDeliveredLate` and
 `SubscriberIsClosedIfAnOverflowingFeedHasLostUnloggedMessages`.
