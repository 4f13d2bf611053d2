# Postponed control phases, and what else a tick costs

## Problem

The servers of the main job should use 6 µs per operation, and 4 cores at a tenth of its rate. They used 10.4 µs and 9.5 cores, of which about 6.5 did not
depend on the load. We expected most of that in the phases that each node runs in each batch, and in the replication messages of each shard. **We were wrong, and both
targets are missed.**

## What a tick consists of

A temporary build counted and timed the events of one server, with 20 shards on three servers, four proxies, the customer's transfers and data on tmpfs. Unless
stated otherwise, figures are from a shared Intel VM and the ordinary build. Cells are the count and the µs per tick of 2 ms, before any change.

| | Full rate, about 1,350 µs | A tenth, about 950 µs |
|---|---|---|
| Batches of primaries with requests | 6.8, 287 | 4.4, 123 |
| Batches of replicas with requests | 11.9, 139 | 6.1, 49 |
| Batches without a request | 2.1, 9 | 7.0, 37 |
| Background jobs | 20.6, 19 | 17.4, 12 |
| Appends, with applying | 13.5, 181 | 9.2, 65 |
| Acknowledgements, disk completions and commit steps | 74.6, 61 | 42.0, 48 |
| Receives from clients, with their circuits | 4.1, 65 | 4.3, 38 |
| Replies into the circuits | 27.5, 49 | 21.9, 28 |
| Sends to clients | 6.0, 62 | 4.5, 57 |
| Sends to peers | 6.1, 79 | 6.8, 91 |
| Receives from peers | 5.4, 17 | 6.4, 16 |
| The rest of the iterations: scans and waking the log thread | 5.7, 136 | 7.5, 102 |
| Polls, wake-ups and the other threads, by subtraction | 250 | 290 |

An empty batch takes 4 µs on a replica and 8 on a primary. So all phases of all batches together take about 110 µs at the full rate, or 8%.

## Adopted

*Slices:* one cluster changes its variant every 42 ms, and records its loops' CPU time.

| Change | Full rate | A tenth |
|---|---|---|
| Control phases only after an input for them or every 20 ms, and no batch for a replica that only follows. Slices | -2.5% ±0.5 | -2.4% ±0.7 |
| Heartbeats of a server's primaries at the same time. Slices of 200 ms | Not resolved | Not resolved |
| Gossip and transfer links wake no loop between ticks | Not measured | Wake-ups per operation unchanged at 0.30, with the previous rows |
| A cache of two routes, the log's end without a lookup, no scan for stopping nodes | Not measured | Each had under 1% of the samples |
| [A noise margin in the pacer's trials](#ticks-that-stopped-at-low-rates), on an idle AMD VM at 120 shards | Not resolved | Up to -11% |

Only a ticking node postpones anything: its next batch is cheap to schedule, and a lightly loaded one behaves as before. The phases run at once after a
server command other than `IMPORT APPLY`, a gossip message, a disconnect, a change of the role, term, membership, map, a slot or a record outside `transfer/`, and after 128 KiB of entries. A node that
recovers, stops or serves a backup runs them in every batch. Raft's timers and output, the catalog, the disk budget, pub/sub and cross-shard outcomes are never postponed in a batch.

We also ran 200 simulator seeds and the node tests with every node treated as ticking. The seeds passed. Of four failed tests, three also fail with other seeds without that, and one
changes a memory limit without a command. As a precaution for freed memory, a primary runs its background jobs after every batch.

## Ticks that stopped at low rates

At a tenth of the rate, a window of a [trial](pacing-trials.md) has about 120 requests. Transactions and imports arrive in groups, so consecutive trials
of one server counted 149 against 77, 97 against 124, and 117 against 202. A third of the 18 servers lost their ticks for a while, and one without ticks needs twice the CPU time. Once noise had taken the evidence to
zero, the next trial was 1.5 s later.

Server µs per operation at a tenth, in two runs each on the idle AMD VM:

| Before | **A noise margin and more trials, from eight nodes per server** | Ticks always on |
|---|---|---|
| 77.9, 79.1 | 71.9, 67.2 | 65.6, 67.6 |

The runs with 77.9, 79.1 and 71.9 µs lost 46 to 132 s to steal time together with their other runs, so a part of the difference may be that. At the full rate all three variants took 9.4 to 10.6 µs.

**The cost:** such a server keeps its ticks if they lower a light closed loop's rate by less than a third. In the pacer's model, loops with commits of 3 or 6 ms then lose up to 31% instead of 7%,
and those with commits of 0.5 ms 1 to 14%. We did not measure that on real servers. More trials for all servers, or evidence that scales with the noise, broke the bound of 7% for small
servers too, and were dropped.

## Not adopted

| Attempt | Result |
|---|---|
| A replica's replies to quorum rounds wait for the tick's acknowledgements (`experiments/postponed-round-replies.patch`) | Slices: -2% at a tenth, and nothing at the full rate. On the AMD VM it saved 12 to 31% of the peer packets, but no CPU time: 68.1 and 66.8 µs against 65.6 and 67.6. A direct client's read would wait for a log write |
| All proxies read from the same replica, so that the other runs no requests | 16.5 and 16.9 µs against 16.5 and 16.6, in simultaneous pairs whose cores were nearly saturated |
| The program's code on huge pages | 17.7 µs against 17.2 in one pair |
| The heap on huge pages | -5%, -5% and +1% in pairs, at the risk that [tick-cost.md](tick-cost.md) names |
| The same with the tables and the first slabs | -4% and -8% |
| One clock read for all messages of a receive | Not built: we estimate 4 µs per tick |
| One replication message for each pair of servers | Not built: the packets are shared already, and decoding the headers takes under 1% |

## What stands in the way

Percent of the samples of three of the 18 servers at 120 shards, with data on tmpfs:

| | Full rate, 8.3 µs | A tenth, 64 µs |
|---|---|---|
| Running requests, and handling replication messages with their effects | 33 | 16 |
| Circuits and replies | 8 | 5 |
| The other phases of batches, with the transfers' own work | 12 | 14 |
| Kernel: sends and receives | 14 | 23 |
| Kernel: polls, and waking the log thread or being woken by it | 7 | 16 |
| Log writes and zeroing of segments | 6 | 6 |
| Prefaulting of fresh memory | 8 | 7 |

- At a tenth, **half of the time is in the kernel.** A tick needs at least one send to each of seven proxies and two to each of two peers, at 10 to 14 µs each, and four wake-ups. The transfers also keep
  their whole rate there. Only fewer ticks or fewer servers remove that, and both cost latency.
- At the full rate, removing every phase, message and scan that this entry concerns would save about a fifth. The rest of the gap to one busy shard is in requests and effects that find
  their connection, table and statistics outside the cache: a request takes 1.3 to 1.7 µs here.
- We did not locate the 5% that the bug fixes since 0.4.0 have added. No function of the loop's user code has 3% of the samples.
