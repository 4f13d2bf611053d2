# A read overtook a subscription, and Celery waited for ever

**Found by** a tester (a model), who repeated the case of [the pending confirmation](pending-confirmation-stops-reading.md) on a
loaded machine. `get()` timed out in 2 of 4 runs, although the result was stored.

**Symptom.** A trace of the client showed an open connection, a `GET` of the result's key that returned nil, then the confirmation
of the earlier `SUBSCRIBE`, and no message. Short pauses of one shard's members repeated it within 14 faults, also with the programs
from before the recent changes to the start of subscriptions. Over 200 kills of a primary did not.

**Cause.** The subscription started late. Celery sends `SUBSCRIBE`, awaits no confirmation, enqueues the task and reads the key on
other connections. The request for the barrier waits behind that of the previous `UNSUBSCRIBE`, or goes to a slow replica. So both
the read and the worker's `SET` and `PUBLISH` could precede the barrier.

**Fix.** A proxy holds a read while it has an unconfirmed subscription to the name of one of its keys. The read then follows the
barrier, so it returns the result or the message arrives. One wait covers all of the connection's buffered input.

| Rejected | Why |
|---|---|
| Holding `PUBLISH` | The worker may use another proxy |
| Holding all requests until the barrier | Each subscription would delay every client |
| Delivering the messages before the barrier | They may have been acknowledged before the subscription |

**Cost.** Such a read waits for the slowest shard's barrier: usually one round trip, 1 s if a shard is silent, and 5 s if it lacks a
quorum. Other requests test whether a queue is empty. While it is not, a read looks up each key among the channels. That was not
measured.

**Limits.** The read must use the subscriber's proxy, outside a transaction or script. Other clients must await the confirmation.

**Tests.** `SubscriptionStartTest.ReadOrMessageHasTheResultDespiteALateBarrier`. `UnconfirmedSubscriptionDelaysNoReadOfAnotherKey` and
`ContinuousSubscriptionsToAKeyDoNotStarveItsReads` bound the cost.
