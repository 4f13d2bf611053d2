# A pending confirmation made Celery wait for ever

**Found by** an independent tester (a model). While an unrelated shard was slow, the `SUBSCRIBE` behind an `UNSUBSCRIBE` stayed in
the socket, and the result was published to nobody. A `CLIENT TRACKING ON BCAST` with a suppressed reply also blocked its
connection for ever.

**Cause.** The proxy did not read a connection with a pending confirmation, and only a send woke it.

**Fix.** The proxy keeps reading, and holds the output only from the first unconfirmed reply on. A confirmation wakes the
connection.

**Cost.** None.

**Tests.** `SubscriptionStartTest.PendingConfirmationDelaysNoLaterSubscription` and
`TrackingTest.BroadcastWithASuppressedReplyDelaysNoRequest`.
