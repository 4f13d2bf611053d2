# The tail at 120 shards

## Problem

With 120 shards, 18 servers, 7 proxies and the customer's transfers, checkout p99 was 112 to 205 ms even on tmpfs, against 19 ms without transfers.

`benchmarks.density --trace` now samples every event loop's run time and run-queue time each 10 ms, beside the generators' latencies. Unless stated, the figures
are single runs of a stand-in: 48 shards on six cores, three proxies and three generators with four connections each, on tmpfs. Its VM had up to 25% steal
time, so the shares of intervals are more reliable than the latencies. Spinning the idle cores to avoid that made it worse, because the host limits the VM's total.

## Two loops on one core

Pairs of loops each ran 40% and waited 40% for 10 to 60 ms, while another core was idle. We infer that a send on loopback wakes the receiver on the sender's core.
One such pair delays every connection, since each uses all shards and its replies are ordered.

| | Intervals in which a server waits for a quarter of the time | p99, ms |
|---|---|---|
| Placed by the kernel | 29%, 64% | 34, 86 |
| Waiting in `ppoll` on the epoll descriptor, whose wake-up has no such hint | 48% | 58 |
| Pinned by the benchmark (`--pin`) | 7%, 0% | 19, 13 |
| Placed by the kernel, alternating with the next row, while a test suite loaded the proxies' cores | 57%, 73% | 162, 55 |
| **`CoreBinder`** | 15%, 7% | 145, 79 |

Pinning by the agent was not built. Several agents and proxies can share a set of cores, and a fixed core is harmful on an oversubscribed machine. So each loop binds itself
only to a core that it already has alone, and a free core is the only stable state. CPU time did not change. Its own effect on p99 is unmeasured, since the proxies waited in every interval of those runs.

## Checkouts that crossed shards by accident

A generator draws a party's seats from one shard of its own map. `CROSSSLOT` used to refresh that map. Since proxies serve such requests, it was refreshed only every 20 ms
for each slot range, which is longer than a migration's cycle. `experiments/proxy-head-of-line.patch` counts the replies that waited for over 4 ms behind each kind of request:

| Behind | Default load | `--same-slot` |
|---|---|---|
| A cross-shard request | 0.29% | 0 |
| A request that was held | 0.65% | 0.01% |
| A refused request | 0.01% | 0.01% |

We had suspected the holds of announced migrations, and were wrong: nearly all held requests waited for a cross-shard request.

- Behind a proxy, the generator now refreshes its map as often as redirects made it before. Cross-shard requests fell from about 60 to 33 in a million, in an overloaded run.
  The load is again the documented one, and `--cross-shard` measures the other.
- An isolated cross-shard request waited for all earlier requests, whose keys were unknown, and the proxy then parsed the next 1,024 twice. It now records the unanswered
  requests when it needs them, so an independent one starts at once. That change was not timed on real processes.

## Allocating a segment on tmpfs

A write to tmpfs takes a few microseconds, so every large batch counted as congestion, and a new segment was allocated at once instead of prewritten in steps. There that
allocates 32 MiB of pages, and took half of a loop's core for 30 ms about once a second. Writes of under 250 µs are no longer congestion. With pinned loops, the intervals with a waiting
server fell from 7 or 8% to 0, in one run.

## What remains is saturation

On the idle machine at 120 shards, three runs of the ordinary build of 77df9d5, which lacks the changes above, gave a p99 of 39 to 50 ms, and 34 to 61 with `--pin`.
db41b42 gave 147 to 197. We suspect that this is because a checkout with split slots then ran alone on its connection. Servers ran 82% of the time and proxies 86 to 89%.
A proxy was saturated in 98 to 100% of the slowest tenth of the intervals. **The limit of 5.25 ms is missed.** With little steal time, the stand-in has a median of 3.5 ms without
transfers and 3.7 ms with them, and half of its intervals have a p99 under 4.8 ms. The VM's `kdamond` also takes a core for 10 to 20 ms once or twice a second.

A server with 21 nodes and seven proxies has 175 operations in a tick, and takes 1,430 µs:

| In each tick | Count | µs |
|---|---|---|
| Sends to proxies | 13.2 | 90 |
| Sends to peers | 7.2 | 70 |
| Receives | 11.6 | 43 |
| Waking the log thread, which often runs at once on the same core | 1.5 | 73 |

| Idea | Why it was not built |
|---|---|
| One send to each proxy in a tick | It saves at most 3%, and delays the early commits |
| One message for each pair of servers | They already share a send. Only the encoding remains |
| One clock read for all messages of a receive | Under 1%, by calculation |
| A second replica that gets several ticks at once | Its readers would wait for their own writes. Proxies would have to know which replica is current |
| Avoiding read barriers on replicas | A replica has only 5 to 8 a second |

The proxy's profile is flat, with 17% in the kernel and at most 7% in one function.

## On an idle machine

A 32-vCPU AMD EPYC VM, 120 shards of 50,000 keys, seven proxies and the customer's transfers. Each group of rows is one VM, with three alternating runs
of 5 or 6 s. Cells are medians (ranges).

| Build | Data on | Server µs | Proxy µs | Checkout p99, ms |
|---|---|---|---|---|
| db41b42 | tmpfs | 10.7 | 3.8 | 174 (147-197) |
| 77df9d5, in which transfers pause during bursts | tmpfs | 10.6 | 4.1 | 47 (39-50) |
| | | | | |
| fc76d2d, with bound loops and a current map | tmpfs | 10.6 (10.5-11.2) | 3.8 | 46 (20-82) |
| 0b0aa3c, with profile-guided optimization | tmpfs | 9.8 (9.5-9.9) | 3.6 | 20 (15-32) |
| The same with 15 servers and eight proxies | tmpfs | 9.5 (8.9-9.5) | 4.1 | 30 (17-43) |
| | Disk | 9.4 (9.3-9.5) | 4.1 | 139 (102-266) |
| | | | | |
| 3421cc7, before all of this | tmpfs | 10.0 (9.0-10.2) | 3.8 | 162 (125-926) |
| 0b266de | tmpfs | 9.6 (8.8-9.8) | 3.4 | 23 (17-113) |
| 3421cc7 | Disk | 10.0 (9.9-10.4) | 3.8 | 614 (283-877) |
| 0b266de | Disk | 9.6 (9.3-9.8) | 3.6 | 463 (164-516) |

- **Profile-guided optimization saves 8% here, not the 17% of the paired runs.** A faster loop misses fewer ticks, so it runs more and smaller batches.
  That is our inference from its wake-ups, which rose by a quarter.
- **The disk's tail is not solved.** Its ranges overlap, although it now writes 335 instead of 543 bytes per operation. The disk's interrupt is on core 31,
  which a proxy shares in the default layout and a server in the layout with 15 servers.
- Binding the loops shows no gain in p99 beyond the noise, and huge pages for the heap showed none in CPU time.
- One group of runs looked like a regression to 900 ms. Its VM had waited 84 to 253 s for the host's cores, against 1 to 8 s in the repetition.
- With every checkout across shards, 0b266de served only 790,000 operations/s on tmpfs, at 18.6 µs and 8.8 in the proxies. Nobody has profiled that.

## The disk's interrupt

We had blamed the disk's queue for the gap between 463 ms on the disk and 23 ms on tmpfs, and were wrong. Sampled each second, the device took 0.4 ms for a write and
0.25 ms for a flush. But its interrupt used 40 to 50% of core 31, and the reported latency is that of the slowest of seven generators. Single runs of the ordinary build of a6f78c17:

| Core 31 also runs | Checkout p50, ms | p99, ms |
|---|---|---|
| A proxy (two runs) | 557, 1,769 | 786, 3,604 |
| Nothing, so seven generators share six cores | 14.8 | 74 |
| **A generator** | 12.8 | 41 |

So most of the fall from 463 to 56 ms in the manual is the benchmark's layout, and not the product. [One send per proxy and tick and shared gossip](sends-per-tick.md)
then took the ordinary build from 11.0 to 10.0 µs, and its proxies from 4.0 to 3.5. With profile-guided optimization both builds measure 9.6 µs, on different VMs,
and the earlier one with a saturated proxy, which makes larger batches. **A gain of the optimized build is therefore not shown.**

| Other single runs, with the ordinary build | Server µs | p50, ms | p99, ms |
|---|---|---|---|
| Ticks of 2 ms (three runs) | 9.9-10.4 | 10-28 | 39-205 |
| Ticks of 2.5 ms (three runs) | 9.3-9.9 | 11-14 | 41-59 |
| 15 servers | 9.2 | 9.3 | 29 |
| 12 servers on ten cores, 60 million keys, a tenth of the import | 6.2 | 32 | 438 |
| 60 shards on 18 servers | 14.4 | 6.3 | 14 |

The longer tick's ranges overlap with the default's, so the default stays. A log write costs its thread about 170 µs of CPU time on this disk, or 1.5 cores in all.

**The distance to the limit.** By our estimate a checkout waits 1.6 ms for the generator, the proxy and the tick, 0.8 ms for the primaries' batches, 1.3 ms for the log write, up to 0.8 ms
for the next tick's batches, and about 1 ms for its way back. That is already over 5.25 ms, and an ordered connection gets the slowest of 18 servers. Even half of the shards
miss the limit on this disk. Meeting it needs about twice the cores and a disk for each few servers, or replies out of order.

## The whole data set

With 60 million keys, checkpoints start after 10 to 20 s, because a third of the 79 GB disk is then used. Logs and checkpoints write 570 MB/s together, which is all that the disk sustains,
and p99 rises to 8 to 14 s. These runs found [a bug in the order of checkpoints](full-disks.md#checkpoints-that-released-nothing).

One of them, on a host with heavy steal time, ended with a violation whose text our script had cut off. A tester then found a false `backward_read` in the generator with the same
signature, and fixed it. That this was the same violation is not proven.

## Six busy shards

With default settings, six shards served only 1.32 to 1.49 million of 1.5 million operations/s in runs of 6 s, because each host has one server. That is worse than 0.3.0, with its process for
each node. We expected the agents to split the servers. In runs of 40 s the backlog did end after 10 to 20 s, but the CPU time stayed at 2 µs, which is about three cores, so
little can have been split. We did not look at the agents' logs. The manual now advises `--servers`.

With every checkout across 120 shards, four connections of each kind served 1.31 to 1.36 million operations/s, and eight no more. So the proxy's window of 4,096 requests is not the limit.
