# Trials that tell closed loops from open ones

## Problem

Ticks save CPU time in an open loop, and throttle clients that wait for replies. A closed loop on three shards served 0.7 times the rate of 0.3.0
on one VM, and `--batch-interval-us 0` doubled it ([closed-loops.md](closed-loops.md)). The probes of [batch-pacing.md](batch-pacing.md) had three faults:

- A probe lasted 6 ms, of which the pending tick and the clocks' difference could take most. The lower of two probes counted, so noise always favored ticks.
- A server compared its probe with whatever followed. A client's requests accumulate at any server that ticks, so one wrong server lowered the probes of all.
- Three matches made the verdict nearly permanent.

The failure depends on the commit time. On the VM of this entry, whose commits take about 0.5 ms, the probes were right with 128 operations in flight per thread, and, by the median
latency of a tick, wrong with 512 and with pooled clients. A model with servers that share one window of operations (`BatchPacerClusterTest`) showed a loss of 25 to 40% in eight of twelve cases.

All figures are from a shared 32-vCPU AMD VM and the ordinary build. The cores of a run were reserved, but the disk was not.

## Options

| Option | Verdict |
|---|---|
| Arrivals that stop before a tick show a closed loop | Not built. Replies come at two phases of the tick, and a proxy holds requests until just before it |
| Skip a tick, or alternate short and long ticks, and see whether batches grow | Not built. The first costs every open loop its p99, and the second breaks the grid that proxies and log writes follow |
| Always tick while the loop is busy | Not built. A loop that is 60% busy under ticks can still serve half as much again without them |
| Each server briefly inverts its own mode | Not built. A server that wrongly ticks would stop just when the others start, and nobody would see a difference |
| **All servers run 12 ms without ticks and then 12 ms with them, whatever their mode** | Chosen |

A trial counts the last 8 ms of each window. It spreads a batch's requests over the time since the previous batch, so a stall of the loop favors neither window. Trials run every 1.5 s,
and every 48 ms after a change of the load or while the last ones contradict the mode. A new load starts without ticks, and an open loop gets them after about 150 ms.

## What failed

| Version | Result |
|---|---|
| Periods of 128 ms | An open loop started to tick after 280 ms, which the pacer's tests reject |
| Only the sign of each trial counts, and three decide | In the main job, windows differ by ±40% because proxies deliver in clumps. Several servers lost their ticks, each for up to 1.5 s |
| The relative difference counts | With about ten requests in a window, noise drifted towards ticks, and the model lost 20% |
| An excess counts by both its size and its share, and two trials can stop the ticks | All 18 servers kept their ticks through a healthy run. In one with a backlog of seconds, a replay of the trials gave 151 stops |
| **The same, but it takes four trials, and one in which ticks win discards the evidence** | 31 stops in that replay. An erratic open loop in the unit test is without ticks for 21% of the time instead of 47% |
| A settling time of only one interval, which matters for ticks above the default 2 ms | A proxy that began to hold requests lowered the paced count by up to a quarter. The durations now scale to cover two intervals |
| More trials before a new load counts as closed | Closed loops near the threshold lost 8.5% in the model instead of 6.9%. Not adopted, although two of six servers of a light open loop once took 2 s to start their ticks |

The model now loses 1% in eight cases, and at most 7%.

## `CommitPacer` is deleted

It delayed the batches of a server with one node, which [the new default](default-server-count.md) makes common. Thousand operations/s and CPU µs, medians of three runs:

| Shards | In flight | With it | Without it |
|---|---|---|---|
| 1 | 36 multiplexed | 79, 19.4 | 102, 22.4 |
| 1 | 36 pooled | 57, 23.9 | 87, 26.8 |
| 1 | 120 multiplexed | 291, 9.4 | 301, 8.8 |
| 3, on nine servers | 96 multiplexed | 179, 20.6 | 220, 24.4 |
| 3, on nine servers | 96 pooled | 156, 25.9 | 187, 28.5 |

It gained rate only on the slow shared disk on which it was tuned. `experiments/commit-pacer.patch` restores it.

## Result

Three shards on nine cores, three generator threads, and default settings. Thousand operations/s, median (range) of three alternating runs of 2 s. "Now" includes the second server on each host.

| In flight | Before | Now | 0.3.0 | Valkey with `WAIT 1` |
|---|---|---|---|---|
| 96 multiplexed | 215 (195-224) | 231 (219-235) | 106 (94-116) | 343 (337-346) |
| 384 multiplexed | 633 (561-664) | **757** (589-769) | 607 (453-614) | 662 (656-717) |
| 1,536 multiplexed | 961 (919-978) | **1,555** (1,527-1,647) | 1,366 (1,236-1,438) | 943 (914-1,055) |
| 384 pooled | 192 (186-195) | **287** (214-313) | 223 (108-278) | 288 (243-316) |
| 192 multiplexed, one proxy | 240 (206-306) | 219 (148-250) | 147 (126-171) | |

With 384 multiplexed operations the CPU time rose from 5.7 to 7.9 µs per operation, against Valkey's 9.8. The trials alone, with one server on each host, left that rate unchanged in single runs
(684 against 666), so its gain is the second server's. The other rows were not separated. In open loop, 12 shards took 17.8 and 19.2 µs against 18.3 and 18.9 before. The main job took 8.5 and 8.6 µs
with two earlier versions of the trials, and 9.0 in the run with a backlog, whose cause we did not establish, against 8.3 in one run before.

## What stands in the way

- **The sync, with few operations in flight.** With 48 multiplexed operations slotkv served 151,000/s and Valkey, which has no disk, 229,000. The same build served 296,000 on tmpfs and 298,000 with
  `--durability replicated`. A checkout took 0.55 ms instead of 0.24. That is about two syncs of this disk, so an entry probably waits for the write in progress and then for its own. The commit path is unchanged here.
- **One proxy's core.** Rate times CPU time is 98% of a core, and a second server on each host means more sends for each operation.
- **The threshold.** Ticks stay if they cost under an eighth of the rate, and noise widens that. Pooled clients behind a saturated proxy served 85,000/s with ticks, and 97,000 and 113,000 without.
- A closed loop that replaces an open one at the same rate keeps its ticks for up to 1.7 s.
- The trials need gossip clocks within about 4 ms. They were not measured on separate machines.
