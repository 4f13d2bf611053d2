# Where the time goes

**The main job still misses its limit: checkout p99 is 21 ms against 5.25, and servers take 8.6 µs per operation against a target of 6.**

This table is for one otherwise idle 32-vCPU AMD EPYC VM with one virtual disk: 120 shards on 18 servers, seven proxies and seven generators, at 1.5 million operations/s with the customer's transfers.
"Before" is 90c384d5 and "now" is 888d1181, both from `make build`, in alternating runs. Cells are medians, with ranges in parentheses. No operation failed.
[The first table](where-the-time-went-before-the-speed-work.md) has the method, the commands and how the limits were counted, which we did not measure again.
[Separate machines](latency-on-separate-machines.md) have their own table, for the whole 12 minutes.

| | Limit | Before | Now | Now, 60 million keys |
|---|---|---|---|---|
| Runs, with 6 million keys unless stated | | 3 of 20 s | 3 of 20 s | 1 of 30 s |
| Million operations/s | 1.5 offered | 1.50 | 1.50 | 1.50 |
| Server CPU µs per operation | 1.3 | 10.1 (10.1-10.2) | **8.6** (8.6-8.8) | 10.7 |
| Proxy CPU µs per operation | | 3.5 (3.3-3.5) | **2.8** (2.7-2.9) | 3.1 |
| Checkout p50, ms | 0.24 idle, 1.2 loaded | 10.0 (9.5-10.4) | 9.3 (9.1-10.8) | 15.7 |
| Checkout p99, ms | The target is 5.25 | 27.9 (25.1-29.2) | **21.2** (20.7-23.3) | 49 |
| Any operation: p50, ms | | 7.8 (7.5-8.1) | 8.7 (8.4-9.2) | 13.4 |
| Any operation: p99, ms | | 29.2 (26.4-31.0) | 20.0 (19.5-22.3) | 46 |
| Mean commit on a primary, ms | | 4.5 (4.1-4.8) | 3.7 (3.6-4.0) | 5.7 |
| Mean log write as the loop sees it, ms | 0.12 | 2.6 (2.5-2.8) | 2.5 (2.4-2.6) | 3.3 |
| Disk writes, MB/s | | 472 | 472 | 888 |
| **Seconds until half, 90% and all of the servers had finished** | | | | |
| Fill | 0.9; 10 at 60 million | 3.2, 3.2, 3.2 | 3.0, 3.0, 3.0 | 25.6, 25.6, 25.6 |
| Each node's first migration | | 2.4, 2.8, 2.9 | 2.4, 2.8, 2.9 | 3.4, 4.7, 5.1 |
| All migrations | The run's length | 20.3, 20.3, 20.3 | 20.2, 20.7, 20.7 | 30.6, 31.0, 31.0 |
| The import | 97% of the run's length | 20.2, 20.3, 20.3 | 20.2, 20.2, 20.6 | 30.6, 30.7, 31.0 |

The disk did not stall in these runs, whereas it did in the first table's. So the last column does not show a gain over that table.

## What the threads did

Percent of wall time during the load.

| Thread | User code | Sending | Receiving | Other kernel code | Waiting for a core | Blocked on the disk | Asleep, own log write pending | Asleep otherwise |
|---|---|---|---|---|---|---|---|---|
| **Server loop** | 48 | 8 | 2 | 4 | 6 | 0 | 27 | 4 |
| The same before | 52 | 13 | 2 | 6 | 8 | 0 | 16 | 3 |
| The same with 60 million keys | 55 | 9 | 2 | 7 | 12 | 0 | 13 | 2 |
| **Log thread** | 3 | | | 4 | 7 | 53 | | 32 |
| **Proxy** | 34 | 15 | 8 | 4 | 0 | 0 | | 40 |
| The same before | 39 | 18 | 12 | 5 | 0 | 0 | | 26 |
| Generator | 26 | 16 | 2 | 5 | 9 | 0 | | 41 |

## Why the slowest were slowest

The percentage of 10 ms intervals with each condition, among the 5% with the highest checkout p99, and in parentheses among all.

| Runs | The load's burst | A server's loop over 90% busy | A proxy over 90% busy | A log thread blocked for over 10 ms |
|---|---|---|---|---|
| Before | 15-28 (14) | 20-33 (18-26) | 2-14 (3-6) | 0 |
| Now | 31-42 (14) | 9-22 (5-6) | 0-2 (1) | 0 |
| Now, 60 million keys | 38 (14) | 59 (31) | 14 (3) | 0 |

Bursts precede a third of the slow intervals, and most of the others have none of these conditions. No server was a straggler: the busiest loop ran 3 to 6 points more than the mean.

## The other targets

Three alternating runs of 6 s, or 3 s for the closed loops, on the same VM.

| Case | Target | Before | Now |
|---|---|---|---|
| The main job: server + proxy µs; p99, ms | 6 + 2.5; 10.5, then 5.25 | 10.1 + 3.5; 50 (35-64) | 9.0 + 3.0; 26 (18-30) |
| A tenth of the rate: server cores; p99, ms | 4; 5.25 | 9.8; 12 (11-13) | 7.7; 11 (10-12) |
| Each checkout across shards: million operations/s; p99, ms | 1.5; twice the one-shard p99 | 1.29 (1.18-1.29); 3,047 (2,949-4,030) | 1.48 (1.47-1.48); 422 (381-606) |
| Six shards: server µs; p99, ms | 10 ms | 2.5; 2,523 (2,195-2,851) | 4.5; **6.0** (5.8-6.7) |
| Closed loop with 384 in flight: thousand operations/s; server µs | Valkey's 606 (592-692); 11.2 | 571 (360-585); 6.6 | 599 (575-702); 10.2 |
| The same with 96 | Valkey's 242 (242-254); 23.8 | 175 (170-180); 21.2 | 183 (183-193); 29.8 |
| Twelve shards: server µs; p99, ms | | 23.3; 4.2 | 22.4; 4.0 |

The closed loops gain no rate beyond the noise here, and take 40 to 55% more CPU time. The load that had reached only 0.3 times Valkey's rate was not available, and we did not reproduce that ratio.

## What stands in the way

1. **One log write takes 2.5 ms as the loop sees it**, because 18 logs share a device with one queue. With half a tick and the appends, a write's answer takes 4.5 ms at the median before any ordering
   ([commit-path.md](commit-path.md)). Fewer files would be faster: three took 0.6 ms in a test program, against 1.1 ms for 18. One log for a host's servers, and overlapping writes, were not built.
2. **A connection waits for the slowest of 18 servers**, which adds half again to that median. Requests that a proxy sends at once cause 98.6% of that wait ([proxy-cpu.md](proxy-cpu.md)).
3. **Most CPU time is per tick and server.** A tenth of the rate takes 60% of the cores, half of it in the kernel. All phases of all nodes' batches are only 8% of a tick ([control-phases.md](control-phases.md)).
   [Longer ticks](tick-length.md) gave most of the gain, and they trade against the latency limit.
4. **Transfers add 1.4 µs**, half of it in the hypervisor's faults on the imported data's memory ([transfer-cpu-time.md](transfer-cpu-time.md)).
5. **Disk bytes are unchanged.** Compression and paced early checkpoints were not built.
6. **Across shards, the servers saturate in each burst** ([cross-shard-dependencies.md](cross-shard-dependencies.md)). The code of participants and deciders is unchanged.
7. **With few operations in flight, the sync sets the rate:** 151,000 operations/s on the disk against 296,000 on tmpfs ([pacing-trials.md](pacing-trials.md)). Valkey has no disk in this comparison.
