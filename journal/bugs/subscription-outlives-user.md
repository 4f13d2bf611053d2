# A subscription outlived its user

**Found by** an independent tester (a model). A RESP3 connection subscribed, authenticated as a monitor, and still received messages
after the first user's removal.

**Cause.** Only subscribing checked the permission. `RESET` had the same mistake for `PUBSUB FEED`, which continued without any user.

**Fix.** A connection with subscriptions or a feed always has a user who may read: `AUTH` and `HELLO` refuse any other, and `RESET` ends
the feed. Dropping the subscriptions instead would lose messages without notice.

**Cost.** Such a client must unsubscribe first.

**Tests.** `test_subscriber_cannot_become_a_monitor` and `test_reset_ends_a_feed`.
