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
