# Overdue prepares fail the fences of an overloaded cluster

**Found by** an independent tester (a model), in runs of listings beside deep pipelines of checkouts. With 40,000 to 60,000 checkouts in flight, `DBSIZE` and `FLUSHALL`
through a proxy answered `LOCKED` after 7 s.

**Cause.** A primary gave up its [fence](proxy-flush-splits-transactions.md) as soon as any prepare was 250 ms old. An overloaded proxy leaves such prepares all the time, and their
deciders resolve them at once. A trace showed attempts that failed after 110 to 290 ms of a lease of 1 s, and each added a cooldown of 2 s.

**Fix.** The primary gives up only beside a stalled decider, whose prepare has been overdue for `unavailable-timeout-ms`. New prepares already use that definition.

**Tests.** The flush of `FencedOperationTest.FenceWaitsForAnOverduePrepareOfAnAvailableDecider` took 2.25 s without the fix. On real processes, with 60,000 and with 160,000 checkouts in flight,
none of 53 listings and flushes failed, and the slowest took 2 s. The machine was less busy than in the runs that failed. With 160,000, the programs without
fences ran at the same time, and failed 11 of 25. That load also times out some checkouts, with or without listings or fences.

**Cost.** If a participant cannot reach a decider that the proxy reaches, fences can pause its other transactions for 1 s longer.
