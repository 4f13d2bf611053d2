# A proxy confirmed subscriptions that its feeds did not serve

**Found by** independent testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| The first subscriber silently missed the messages of a shard that was unreachable or still connecting | A shard's first feed could start anywhere | The first confirmation waits up to 1 s for a feed of each shard. After it, a shard's first feed counts as a gap, unless a node of version 2, which names no position, had one |
| Behind a backlog of over 1 s, later messages were lost | The node ran no `PUBSUB FEED` at 4 MiB of output, and the proxy confirmed after 1 s regardless | The node runs it, and the timeout does not apply while a primary's feed delivers its backlog. Waiting for a replica's too let one slow link stop a subscriber. A replica is presumed to have a filter 500 ms after it was sent, and a new one is sent without awaiting earlier replies |
| A `SUBSCRIBE` during a mass expiry closed all subscribers. This was a regression of the gap detection | A replica's full queue ended the wait for the primary's intact feed | A replica's batch is discarded instead, and the timeout, 5 s for a silent member to outlast a blocked primary, counts from the last progress of the shard |

**Cost.** A subscription can take as long as twice the backlog. The first one takes 1 s while a shard is unreachable, and is closed when that returns.

**Tests.** `FirstSubscriberTest`, `ReplicaWithABacklogGetsEachFilterBeforeItsConfirmation`,
 `SubscriptionIsConfirmedOnlyAfterTheBacklogOfAFeed` and `SubscriptionBehindASlowFeedIsNoGap`.
