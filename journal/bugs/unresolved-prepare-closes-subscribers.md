# An unresolved prepare closed unrelated subscribers

**Found by** an independent tester (a model), as a regression. While a decider was down, and a proxy had a subscriber to keyspace
events, each new subscriber of that proxy was uncounted, and was closed at its first message from the healthy participant.

**Cause.** A barrier awaited every prepare that matched any subscription of the process.

**Fix.** A barrier awaits only the prepares that match the topics that the consumer has reported as changed since the preceding one.

**Open.** Barriers complete in order, because the protocol identifies them by one time. So a new subscription that does match the
prepare still blocks the later ones of its process. So does any new subscription that is pending when the consumer turns to another
member, or that changes over 64 KiB of topics, if an older one matches. Ending the wait by a timeout would deliver the event of a write
that was acknowledged before the subscription.

**Tests.** `SubscriptionStartTest.UnresolvedPrepareDelaysNoSubscriptionToAnotherChannel`, and the expected failure
`SubscriptionThatAwaitsAPrepareDelaysLaterOnes`.
