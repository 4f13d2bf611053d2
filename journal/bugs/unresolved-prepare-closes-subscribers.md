# An unresolved prepare closed unrelated subscribers

**Found by** an independent tester (a model), as a regression. While a decider was down, and a proxy had a subscriber to keyspace
events, each new subscriber of that proxy was uncounted, and was closed at its first message from the healthy participant.

**Cause.** A barrier awaited every prepare that matched any subscription of the process.

**Fix.** A barrier awaits only the prepares that match the topics that the consumer has reported as changed since the preceding one.

A subscription that does match the prepare has [its own fix](stalled-prepare-blocks-barriers.md).

**Cost.** A match of each prepare against those topics, not measured.

**Tests.** `SubscriptionStartTest.UnresolvedPrepareDelaysNoSubscriptionToAnotherChannel`.
