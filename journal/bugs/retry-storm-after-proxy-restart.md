# Checkouts with two hot counters stall after a proxy's restart

**Found by** `test_history_and_checkouts_have_no_violation`, whose longest stall was 3.7 to 5.4 s in some runs. No reply was wrong.

| Runs on a loaded machine | Stalls over 3 s |
|---|---|
| No hot counter, or one | 0 of 20 |
| Two | 5 of 25 |
| Two, but the on-sale's proxy is never restarted | 0 of 20; the longest was 0.68 s |

No lock was older than 0.6 s. In one stall the restarted proxy retried 2,150 times for 500 requests in 2 s, while the nodes answered `TXCONFLICT`.

**Probable cause.** A new `HotKeySketch` selects the other counter's shard as the decider until four listings have pinned one, and a retry keeps its
first layout. So the backlog has both deciders, which conflict. Selecting again would make each request exclusive in its pipeline, and was not built.

**Fix.** [A listing can run on a participant](listing-locks-hot-counter.md). A proxy still prefers the listed counter, but if its transactions then
conflict, it yields to the [common decider](varying-counters-have-different-deciders.md), which all proxies share. The cause above was never
confirmed, and the 25 runs were not repeated.

**Rejected.** No preference at all: a `SCAN` on a participant waits for the earlier checkouts of its pipeline. With two hot counters, three shards and
100,000 operations/s, the p99 was 17 to 36 ms instead of 11 to 25, in three noisy runs each.

**Cost.** A proxy that has yielded stays with the common decider while listings continue, even if they cover a counter and must pin their shard.

**Tests.** `HotCounterTest.ProxiesSelectTheSameDeciderIfOnlyOneGetsListings` and `FirstOfTwoEquallyHotCountersDecidesBesideListings`.
