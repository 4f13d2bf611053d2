# Where the time went before the speed work

[where-the-time-goes.md](where-the-time-goes.md) has the later table. **This one is for one machine**, an otherwise idle 32-vCPU AMD EPYC VM with one virtual disk. It ran 120 shards on 18 servers, seven proxies and seven
generators, at 1.5 million operations/s with the customer's migrations and import. It sustains that with 6 million keys, a tenth of the customer's, and
not with 60 million. "Now" is d861005b, which is 0.4.0 (1ed5593a) with 45 commits of bug fixes and tests. Both come from `make build`, and their runs alternated.
Cells are medians, with ranges in parentheses. Every run passed the generator's checks and audit, and no operation failed.

## The table

| | Limit | 0.4.0 | Now | Now, each checkout across shards | Now, 60 million keys |
|---|---|---|---|---|---|
| Runs | | 4 of 20 s | 4 of 20 s | 3 of 10 s | 1 of 30 s |
| Million operations/s | 1.5 offered | 1.49 (1.46-1.50) | 1.50 (1.48-1.50) | **1.15** (1.14-1.18) | **1.44** |
| Server CPU µs per operation | 1.3 | 9.9 (9.5-10.1) | **10.4** (10.3-10.6) | 14.3 (13.9-14.4) | 9.8 |
| Proxy CPU µs per operation | | 3.4 (3.3-3.5) | 3.6 (3.5-3.6) | 5.3 (5.1-5.3) | 3.4 |
| Checkout p50, ms | 0.24 idle, 1.2 loaded | 13.5 (9.7-17.7) | **12.4** (10.6-14.7) | 2,949 | 713 |
| Checkout p99 of each run, ms | The target is 5.25 | 33, 86, 614, 1,409 | **33, 35, 46, 926** | 4,653, 4,850, 4,981 | 3,473 |
| Any operation: p50, ms | | 10.9 | 10.0 | 926 | 126 |
| Any operation: p99, ms | | 34, 81, 492, 1,327 | 34, 36, 47, 836 | 4,588-4,981 | 3,244 |
| Mean commit on a primary, ms | | 7.7 (4.2-13.9) | 5.5 (4.8-17.3) | 5.1 | 53 |
| Mean log write as the loop sees it, ms | 0.12 | 3.5 (2.5-4.4) | 3.1 (2.7-3.7) | 2.9 | 10.9 |
| Disk writes, MB/s | | 447 | 449 | 447 | 630 |
| **Seconds until half, 90% and all of the servers had finished** | | | | | |
| Fill | 0.9; 10 at 60 million | 3.6, 3.6, 3.6 | 3.6, 3.6, 3.6 | 3.2, 3.2, 3.2 | 28.9, 28.9, 28.9 |
| Each node's first migration | | 2.4, 2.8, 2.9 | 2.4, 2.8, 2.9 | 2.5, 3.0, 3.0 | 5.9, 7.2, 7.5 |
| All migrations | The run's length | 20.6, 20.9, 20.9 | 20.5, 20.6, 20.6 | 11.4, 11.6, 11.6 | 33.4, 34.7, 34.7 |
| The import | 97% of the run's length | 20.6, 20.7, 20.9 | 20.5, 20.6, 20.6 | 11.2, 11.6, 11.6 | 33.3, 34.1, 34.7 |

The transfers are paced, so their times show only how far they fell behind. With 60 million keys the import delivered 95% of its bytes.

### How the limits were counted

- **Latency:** three loopback round trips of 40 µs, and one log write of 16 KB with its `fdatasync`, which took 0.12 ms on the idle disk. Both were measured on the VM
  of the 20 s runs. The loaded figure uses the 1.1 ms of [18 simultaneous syncs](disk-tail.md) on another VM. The median is ten times that limit.
- **CPU time:** the [roofline](roofline.md) of one busy shard, which excludes parsing and command logic, and was not measured again. The 30 million operations of a run
  would need 2.2 s of the 18 server cores. They took 17 s of them, or eight times as much.
- **Fill:** the bytes that the servers wrote (2.7 and 22.5 GB), over the rate of four direct writers in a burst of 4 GB (3.1 GB/s, and 2.3 on the VM of the last two columns).
  The servers' CPU time alone accounts for 2.5 and 21 s of it.

## What the threads did

Percent of wall time during the load, for the present build. Rounded medians need not add up to 100.

| Thread | User code | Sending | Receiving | Other kernel code | Waiting for a core | Blocked on the disk | Asleep, own log write pending | Asleep otherwise |
|---|---|---|---|---|---|---|---|---|
| **Server loop** | 55 | 13 | 3 | 6 | 9 | 0 | 13 | 2 |
| The same in 0.4.0 | 51 | 13 | 3 | 5 | 8 | 0 | 19 | 3 |
| The same across shards | 58 | 14 | 3 | 6 | 9 | 0 | 9 | 2 |
| The same with 60 million keys | 54 | 10 | 3 | 5 | 5 | 0 | 22 | 0 |
| **Log thread** | 3 | | | 5 | 6 | 51 | | 35 |
| The same with 60 million keys | 2 | | | 1 | 2 | 81 | | 14 |
| **Proxy** | 43 | 18 | 11 | 5 | 0 | 0 | | 24 |
| The same across shards | 65 | 12 | 7 | 3 | 0 | 0 | | 13 |
| Generator | 29 | 15 | 2 | 6 | 11 | 0 | | 37 |

A loop sleeps in `epoll`, for its tick, a message or its log write. The samples cannot tell these apart, except by the log thread's state.

We expected machines that mostly wait. **The loops are busy instead:** a server's loop runs or waits for a core 85% of the time, and a proxy runs 76% of it. It is the requests
that wait. In the three runs with neither a disk stall nor much steal time, a log write took 2.5 to 2.8 ms, a commit 4.2 to 5.0 ms, and the median checkout 10.0 to 11.6 ms. So over half of a
checkout's time is outside the mean commit. The device took 0.4 ms per write in the runs across shards, which write as many bytes.

## Why the slowest were slowest

The percentage of 10 ms intervals that had each condition in the preceding 30 ms, among the 5% with the highest checkout p99, and in parentheses among all. These are correlations.

| Runs | A log thread blocked for over 10 ms | A server's loop over 90% busy | A proxy over 90% busy | The load's burst |
|---|---|---|---|---|
| Four with a p99 of 33 to 46 ms | 0 (0) | 42-69 (35-61) | 21-39 (9-25) | 17-29 (14) |
| Three with a p99 of 614 to 1,409 ms | **41-56 (4-18)** | 9-83 (14-68) | 6-77 (5-36) | 9-16 (14) |
| Across shards, now | 0 (0) | 50-66 (68-69) | 49-74 (**80-86**) | 0 (14) |
| 60 million keys, both builds | 51-90 (**52-53**) | 5-52 (23-55) | 1-45 (9-38) | 10-12 (14) |

- **The disk causes the tails of seconds**, in both builds. With 60 million keys it alternated between about 1,000 MB/s at under 1 ms per write, and 400 to 500 MB/s at 3 to 20 ms.
  That looks like throttling by the host, which we cannot see. The main job writes 450 MB/s, or 300 bytes per operation, so it has no headroom at the lower rate.
- **The ordinary tail has no single cause.** Bursts and saturated proxies are about twice as frequent before slow intervals, but each precedes under 40% of them.
- In the run with 86 ms the host withheld 49 s of CPU time, and proxies waited for a core. Three other runs of 20 s lost 7 to 35 s, and the rest under 3 s.
- **No server was a straggler.** The busiest loop ran 3 to 5 points more than the mean. The last server finished within 0.7 s of the 90th percentile in every phase, in the fill because each generator writes to all shards.
- Across shards the latency is a growing backlog. The proxies are the busiest threads, at 87%, and the servers' loops run or wait for a core 90% of the time.

## What the bug fixes cost

**Servers use 5% more CPU time per operation**, and the ranges do not overlap. The increase is in the loop's user code. Proxies also use 5% more, with ranges that just overlap. We did not find
the responsible commits. Two observations disagree: a pair of warm-up runs of 5 s gave 10.1 µs before and 9.9 after, and the runs across shards show no cost. There 0.4.0 served 1.12 million
operations/s (1.11-1.16), at 14.4 µs (13.7-14.5) and 5.3 µs in the proxies, with a p99 of 4.9 to 5.4 s.

No change in latency can be resolved, because disk stalls and steal time dominate its range. With 60 million keys 0.4.0 served 1.15 million operations/s at a p99 of 8.8 s, but single runs on this disk do not compare the builds.

## What to attack first

1. **Disk bytes per operation.** Disk stalls raised p99 above 600 ms in three of eight runs, and recur in half of the intervals with the whole data set.
2. **The loops' user code**, which is 55% of a server's time. At 85% utilization a loop has no headroom for a burst of 1.5 times the rate. Profile the added 5% first.
3. **The path of a commit.** A log write takes seven times as long as the device's write, and a commit nearly two log writes. Trace single checkouts, also through the other half of their time.
4. **The proxy's cost of a transaction across shards.** Its user code rises from 43 to 65% of the time, while it serves a quarter less.
5. **Sends**, which take 13% of a server's time and 18% of a proxy's.

## Not measured

- Separate machines, a real network, a disk for each server, and any fault.
- The whole 12 minutes, the 40 GB import (these runs imported 0.6 to 1.6 GB), the expiry of ten-minute holds, and unpaced transfers. Only the runs with 60 million keys completed checkpoints.
- Any size between 6 and 60 million keys, so the largest that this machine sustains is unknown.
- The stages of a single request, the functions within user code, and the time shares during the fill.
- The cost of the measurement. The samplers share the generators' cores, the metrics ports are on, and one generator shares its core with the disk's interrupt.
  The earlier runs in [the manual](../docs/reference/performance.md) had no samplers, and gave 9.6 µs and a p50 of 10.9 ms.

## Commands

Run these as root with `perf` installed, in a checkout of each commit. The older checkout needs the present `benchmarks/*.py`.

```sh
make build
measure="python3 -m benchmarks.measure_time_shares --server-cores 0-17 --proxy-cores 18-24 --generator-cores 25-31
    --shards 120 --generators 7 --transfers customer"
$measure --shard-keys 50000 --duration 20 --generator-flags=--connections=4
$measure --shard-keys 50000 --duration 10 --generator-flags='--connections=4 --cross-shard'
$measure --shard-keys 500000 --duration 30 --generator-flags=--connections=4

cmake --build build/release --target slotkv-log-sync-bench slotkv-echo-bench
build/release/bin/slotkv-log-sync-bench build
build/release/bin/slotkv-echo-bench serve 5 127.0.0.1:7900 &
sleep 1; build/release/bin/slotkv-echo-bench probe 3 127.0.0.1:7900; wait
time (for i in 1 2 3 4; do dd if=/dev/zero of=build/zeros$i bs=1M count=1000 oflag=direct conv=fsync & done; wait)
python3 -m benchmarks.host_load --duration 200  # Beside a run, for the device's rate and write time
```

Running and run-queue times come from `schedstat`. Kernel stacks from `perf` at 97 Hz divide the running time, and samples of `wchan` divide the rest. Latencies count from the scheduled
send time, over all generators together. The fill's times come from polling key counts every 0.1 s, and those of the transfers from the nodes' logs.
