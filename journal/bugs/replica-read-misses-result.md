# A `READONLY` client got neither a result nor its message

**Found by** a tester (a model), without a fault. A client subscribed to the name of a key, and read that key on a `READONLY` connection to the same proxy. It got nil, and no message.

**Cause.** The proxy [held the read](read-overtakes-subscription.md) until the subscription's barrier, but then sent it to a replica that was still behind that barrier.

**Fix.** For 10 s after a `SUBSCRIBE`, the proxy sends the reads of a key with that name to the primary. Doing so only for held reads would miss one that arrives just after the confirmation.

**Cost.** Those reads load the primary. While a proxy has subscribers, each key of a `READONLY` connection takes one lookup among the channels, which was not measured.

**Test.** `SubscriptionStartTest.ReadOnlyConnectionReadsAResultThatPrecedesTheSubscription`.
