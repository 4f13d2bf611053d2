# One write that woke many stream readers took gigabytes

**Found by** an independent tester (a model).

**Symptoms.** 5,000 clients waited in `XREAD`, and one transaction gave each a reply of 1.1 MB. The server took 3.4 GiB and stopped for 9 s.

**Cause.** All waiters of a key ran in one iteration. Under output pressure each wrote its reply until that overflowed, and then waited with
the discarded reply's capacity, which no limit counted.

**Fix.** A connection that starts to wait releases such capacity. After 10 ms of one pass, the remaining stream readers are postponed, as bulk requests are. At first they got ordinary turns,
and a new client waited behind all of them: 5.8 s for 5,000 replies of 1.1 MB.

**Cost.** Such a reader sees the stream as of its turn, as a proxy's waiter always does. Another client may trim or take its entries first.
On a saturated server, as few as one such reader runs in each iteration.

**Tests.** `FanOutTest.WokenStreamReadersDelayNoOtherClient` and `WokenStreamReadersWithLargeRepliesDelayNoNewClient`.
