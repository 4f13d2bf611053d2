# Waiters for a transaction's second key starved

**Found by** an independent tester (a model), without any fault. Clients repeated a cross-shard transaction that locks two keys of one participant.
A plain write to the second key got `LOCKED` after 1 s, and a proxied `BLPOP` returned null although 1,000 pushes had been acknowledged meanwhile.

**Cause.** A release signals the queues of both keys, which were served one after the other. The first queue's waiter took both keys. The second
queue then had a holder again, so its waiters neither ran nor were checked against the new holder's age.

**Fix.** The queues that one release has signaled are merged by the time at which their waiters began to wait, keeping the order within each queue.
Letting a prepare yield to the waiters of a free key was rejected: it would alternate between the two queues for ever.

**Cost.** A sort of the waiters, only when several locked keys have them.

**Test.** `TwoLockedKeysTest.PlainWriteGetsEachKey`. The tester's two scripts pass.
