# A prepare whose decider was down blocked all later subscriptions

**Found by** a developer (a model), as the open part of [an earlier fix](unresolved-prepare-closes-subscribers.md). One subscription matched such a
prepare. It and each later one of its process were not counted on the participant, and were closed at their first message from it.

**Cause.** Its barrier awaited the outcome, which may have been acknowledged before the subscription, and barriers complete in order.

**Fix.** A barrier skips a prepare that is 800 ms old, and reports its ID. A feed marks an outcome's messages with the removal of its prepare,
which is in the log already. So on any member, the consumer gives those messages to the earlier subscribers, and closes only the later ones
that they match. Barriers out of order were rejected: they need a new protocol, and leave the matching subscription without any message.

**Cost.** An outcome with messages takes about 20 more bytes in the history and in feeds. Other messages that directly precede it in its entry
count as its own. A consumer keeps the ID of a skipped prepare that has no message for it until its feeds close.

**Tests.** `SubscriptionStartTest.SubscriptionThatMatchesAStalledPrepareDelaysNoLaterOne`,
`OutcomeOfAStalledPrepareClosesOnlyTheSubscribersThatItMayPrecede` and `ReplicaStartsASubscriptionBesideAStalledPrepare`.
