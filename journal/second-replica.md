# Coalescing messages to the slower replica

A commit needs one replica, but each batch cost a message, a wake-up and a reply on both. The alternative sends
every batch to the replica that last answered first, and at most one message per millisecond to the other. That
interval is also the hedge: if the fast replica stalls, the other has everything within it and takes its role.

Thousands of on-sale operations per server CPU-second, one shard, three alternating runs of 3 s:

| Durability | Profile, operations/s | `--replica-coalescing-us 0` | `1000` |
|---|---|---|---|
| fsync | multiplexed, 4,200 | 5.9, 6.2, 5.3 | 6.0, 5.5, 5.5 |
| fsync | multiplexed, 100,000 | 80.5, 72.5, 69.9 | 77.7, 68.1, 73.1 |
| fsync | pooled, 30,000 | 18.5, 16.9, 18.6 | 18.6, 18.5, 18.5 |
| replicated | multiplexed, 4,200 | 6.2, 6.3, 6.2 | 7.0, 6.6, 6.5 |
| replicated | multiplexed, 100,000 | 77.1, 81.0, 75.9 | 86.0, 77.6, 80.0 |
| replicated | pooled, 30,000 | 18.9, 19.8, 18.4 | 20.8, 19.9, 21.5 |

The medians gain 4 to 10% without syncs, and nothing measurable with them, where group commit already merges
the replies. We had expected more. It is on by default.

The machine had a load average of about 60 on 32 cores. Checkout p99 varied from 3 to 25 ms, with one run of
113 ms with coalescing, so these runs do not establish its cost in tail latency.

## With paced batches

Pacing already limits both replicas to about one message per millisecond.

| Durability | Profile, operations/s | `0` | `1000` | `3000` |
|---|---|---|---|---|
| fsync | multiplexed, 100,000 | 82, 84, 84 | 85, 90, 92 | 97, 91, 104 |
| fsync | multiplexed, 400,000 | 252, 223, 236 | 246, 231, 235 | 247, 268, 244 |
| fsync | pooled, 12,000 | 11.6, 11.8, 11.3 | 11.6, 11.7, 12.0 | 12.6, 13.4, 9.9 |
| replicated | multiplexed, 100,000 | 104, 100, 107 | 100, 120, 110 | 112, 131, 133 |
| replicated | multiplexed, 400,000 | 275, 268, 304 | 275, 261, 303 | 289, 278, 291 |
| replicated | pooled, 12,000 | 13.7, 14.5, 14.5 | 15.0, 14.2, 14.8 | 13.8, 15.8, 16.5 |

3 ms gains another 5 to 19% in the medians. The default stays at 1 ms, because a stall of the fast
replica would otherwise take most of the latency limit.

## Hedging by timeout

The interval and the hedge need not be equal. The slower replica now gets one message per four intervals,
and everything at once when the faster one has acknowledged nothing for one interval. A stall of the
faster one still delays a commit by at most one interval, but a slow sync is no longer hidden as early.
Reads on the slower replica lag by up to 4 ms.

CPU time per operation at default durability, over that with `--replica-coalescing-us 200`, where every
paced batch goes to both replicas. Median (range) of four simultaneous pairs:

| Load, operations/s | Ratio |
|---|---|
| multiplexed, 200,000, shared disk | 0.89 (0.85-0.94) |
| pooled, 20,000, shared disk | 0.96 (0.91-1.01) |
| pooled, 20,000, tmpfs | 0.97 (0.86-1.00) |

Where an acknowledgement takes over 1 ms, the hedge fires for most batches and the gain shrinks. On the
shared disk, the replicas' log writes fell only from 1,600 to 1,100 a second.
