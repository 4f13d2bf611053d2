# Pacing batches

At 100,000 multiplexed operations/s a shard used 13.5 µs of CPU time for each operation, 9.2 of them in
the kernel, against 3.4 µs at 600,000. An idle loop starts a batch for every arrival, and each batch
pays for wake-ups, peer messages and log writes. The latency limit leaves room to start them 1 ms apart.
But a fixed delay would cap a sequential client at 1,000 requests/s, so the node compares the request
rate with and without the delay, and keeps the delay only while the rate holds.

Thousand operations per server CPU-second, three alternating runs on a loaded machine:

| Load, operations/s | Durability | Immediate | Paced |
|---|---|---|---|
| multiplexed, 100,000 | replicated | 79, 81, 86 | 98, 112, 95 |
| multiplexed, 600,000 | replicated | 299, 312, 296 | 317, 345, 324 |
| pooled, 12,000 | replicated | 10.8, 11.0, 10.8 | 14.0, 14.5, 12.8 |
| pooled, 60,000 | replicated | 29.7, 30.5, 30.2 | 38.1, 39.8, 38.5 |
| multiplexed, 100,000 | fsync | 72, 71, 69 | 86, 88, 79 |
| multiplexed, 600,000 | fsync | 309, 260, 274 | 305, 300, 293 |
| pooled, 12,000 | fsync | 9.9, 8.8, 9.1 | 10.8, 11.0, 10.2 |
| pooled, 60,000 | fsync | 30.5, 28.5, 29.5 | 35.8, 32.4, 33.2 |

Without syncs, the median checkout takes 0.5 to 1.1 ms longer.

## The first design failed

The table is from a version in which each node probed on its own schedule. It cut the closed-loop
on-sale from 623,000 to 255,000 operations/s. Those clients share one window over three nodes. While
two nodes delayed them, the third saw no higher rate in its probe, so all three kept pacing.

Probes are now aligned to the wall clock: 6 ms of every 128 ms. The closed loop then ran at 768,000
and 766,000 operations/s, and the open-loop gains remained. If clocks differ by more than a few
milliseconds the failure can return. It costs at most one interval for each request, and
`--batch-interval-us 0` removes it.

Closed loops still pay for the attempts. Thousand `GET`/s of `valkey-benchmark` on a primary:

| Connections | `--batch-interval-us 0` | `1000` |
|---|---|---|
| 1 | 4.9, 4.8, 4.6 | 4.8, 5.1, 4.5 |
| 8 | 42.3, 42.1, 39.6 | 43.4, 39.9, 38.6 |
| 50 | 73.0, 73.6, 74.8 | 59.9, 71.8, 72.0 |

A burst that spans two probes, or a stall of the node, looks like slowed clients and suspends pacing
for up to a second. We suspect this in the runs at 600,000 operations/s that gave about 340 thousand
operations per CPU-second with a low median latency, where others gave 430.
