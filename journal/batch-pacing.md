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

Probes were then aligned to the wall clock: 6 ms of every 128 ms. The closed loop then ran at 768,000
and 766,000 operations/s, and the open-loop gains remained. The failure could return if clocks differed by
more than a few milliseconds.

Closed loops still pay for the attempts. Thousand `GET`/s of `valkey-benchmark` on a primary:

| Connections | `--batch-interval-us 0` | `1000` |
|---|---|---|
| 1 | 4.9, 4.8, 4.6 | 4.8, 5.1, 4.5 |
| 8 | 42.3, 42.1, 39.6 | 43.4, 39.9, 38.6 |
| 50 | 73.0, 73.6, 74.8 | 59.9, 71.8, 72.0 |

A burst that spans two probes, or a stall of the node, looks like slowed clients and suspends pacing
for up to a second. We suspect this in the runs at 600,000 operations/s that gave about 340 thousand
operations per CPU-second with a low median latency, where others gave 430.

## Without wall clocks

A node cannot probe alone: if the clients' window spans 100 nodes, its own delay changes their rate by
1%. The shard clock aligns only three nodes. So probes follow a clock that gossip aligns. A node adopts a
time that is over 8 ms ahead, and otherwise moves halfway, but at most 1 ms back.

The first rule ignored senders that were over 8 ms behind. Averaging with delayed messages slows every
clock, so a node that ignored its neighbors kept gaining on them: 360 simulated nodes stayed up to 21 ms
apart. With messages of 1 to 2 ms and a drift of 100 ppm, the largest spread is now 2.9 ms at 9 nodes,
4.8 ms at 360 and 6.1 ms at 3,000. That is worse than good NTP, and near the probe's length. A new cluster
needs seconds to converge, and over 10 s at 3,000 nodes.

Closed-loop on-sale, thousand operations/s, with the nodes' clocks 40 ms apart:

| Window per thread | Wall clock | Gossip clock | No pacing |
|---|---|---|---|
| 64, three runs | 487, 977, 907 | 730, 861, 1,007 | 974, 1,039, 1,008 |
| 32, median (range) of nine | 443 (386-552) | 492 (441-537) | 470 (394-508) |

The first row covers a new cluster's first seconds. With equal clocks, pacing gave 966, 939 and 973 there.

## Clients in lockstep

A 6 ms probe holds about four round trips with syncs, so it cannot show a loss of 10 to 20%.
`python3 -m benchmarks.pacing` found one. A connection is now in *lockstep* after 32 consecutive inputs
that each have the same number of requests and follow the last reply within two intervals. A node does not
pace while such connections send most of its requests.

Paced over unpaced throughput at default durability, median (range) of three pairs before and five after,
on a shared disk:

| Load | Before | After |
|---|---|---|
| `GET`, 1 connection | 1.11 (0.98-1.16) | 1.00 (0.93-1.05) |
| `GET`, 4 connections | 0.96 (0.83-1.11) | 0.96 (0.92-1.00) |
| `GET`, 50 connections | 1.02 (0.96-1.08) | 1.00 (0.95-1.15) |
| `GET`, 50 connections, 16 deep | 0.97 (0.96-1.00) | 1.03 (0.95-1.14) |
| `SET`, 50 connections | 1.02 (0.53-1.15) | 0.93 (0.62-1.12) |
| `SET`, 50 connections, 16 deep | 0.86 (0.75-0.95) | 1.04 (0.37-1.52) |

These are too noisy to prove much, so we also counted the polls that exclude clients, for 3 s. There were
none under `SET` from 4 and 50 connections, and 449 of 39,045 under `GET` from 50. The open-loop on-sale
had 48 to 64%. A minority of lockstep clients still waits with the others.
