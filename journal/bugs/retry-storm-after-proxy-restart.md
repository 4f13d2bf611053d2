# Checkouts with two hot counters stall after a proxy's restart (open)

**Found by** `test_history_and_checkouts_have_no_violation`, whose longest stall was 3.7 to 5.4 s in some runs. No reply was wrong.

| Runs on a loaded machine | Stalls over 3 s |
|---|---|
| No hot counter, or one | 0 of 20 |
| Two | 5 of 25 |
| Two, but the on-sale's proxy is never restarted | 0 of 20; the longest was 0.68 s |

No lock was older than 0.6 s. In one stall the restarted proxy retried 2,150 times for 500 requests in 2 s, while the nodes answered `TXCONFLICT`.

**Probable cause.** A new `HotKeySketch` selects the other counter's shard as the decider until four listings have pinned one, and a retry keeps its
first layout. So the backlog has both deciders, which conflict. Selecting again would make each request exclusive in its pipeline, and was not built.

**Failed attempt.** [Listings on participants](listing-locks-hot-counter.md) would have removed the pin, and were undone.
