# `KEYS` on many proxies starves cross-shard writes

**Found by** an independent tester (a model) who tried to break the [fences](proxy-flush-splits-transactions.md). Clients of 16 proxies sent `KEYS` on 3 million keys.
A cross-shard `MSET` waited 4.7 to 5.0 s in four of four runs, and failed with `TXSTALE` in two. Without fences it took at most 0.27 s. No release had this bug.

**Cause.** Queued listings [share a cooldown](queued-listings-add-up-their-cooldowns.md), and each proxy left an interval only between its own fences. Those of
different proxies overlapped, and no primary bounded their total duration.

**Fix.** A primary has a [budget](../../docs/internals/cross-shard-protocol.md#fences) of 500 ms for fences, and then declines those of listings until it has had none for 500 ms.
So listings refuse prepares continuously for at most 500 ms plus one lease, 2.5 s in all. A declined listing waits for the longest cooldown of all shards, so that
they all admit its next attempt at the same time. The proxy's own intervals refill the budget, so the queue of a single proxy runs as before.

**Tests.** In `FencedOperationTest.QueuedListingsOfManyProxiesDoNotStarveTransactions`, the slowest checkout took 1.46 s without the fix, against a limit of 0.7 s.
The tester's case had no error in four runs, on a machine with a load average of 75:

| Clients on each of 16 proxies | Slowest cross-shard `MSET` | Slowest `KEYS` |
|---|---|---|
| 3, on replicas | 1.08 s | 21 s |
| 10, on replicas | 1.09 s | 29 s |
| 3, on replicas, one `KEYS` each | 1.27 s | 22 s |
| 3, on primaries, where an `MSET` on one shard took 1.18 s | 2.25 s | 26 s |

25 `KEYS` on one proxy took 3.7 s, against 2.6 and 3.8 s before.

**Cost.** Overlapping listings take longer, as in the table. Declined listings have no order and no timeout, so one can be declined several times while others finish.
A flush is never declined. Requests do no additional work while no fence exists.
