# A lagging voter that had failed still limited the writers

**Found by** the simulator, in seed 41018622 of 7048b429: with one voter's log failing intermittently, a slot took no write for 2,022 ms.

**Cause.** The voter had fallen behind, and a few successful writes started its [lag limit](lagging-survivor.md). When its writes failed again, the limit
stayed until 2 s had passed without progress, although the primary had suspended it after 450 ms. Writers get a quarter of the window per second
meanwhile. That is 2 MiB/s by default, but only 128 bytes/s with the seed's window of 512 bytes.

**Fix.** The limit ends once the voter has been silent, or has reported a disk fault, for a response timeout. With this change alone, the seed's run is
the same until that instant, and its longest outage is 643 ms.

**Cost.** A voter that returns after such a fault limits writers again only after 400 ms of progress, so it can be further behind.

**Tests.** `CatchUpTest.SlowVoterThatDiesLimitsNoWrite` and `CatchUpTest.SlowVoterWhoseWritesFailLimitsNoWrite`.
