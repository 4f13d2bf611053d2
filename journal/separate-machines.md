# The shared servers on separate machines

## The questions

On one 32-core machine, 120 shards through proxies have a checkout p99 of 195 to 274 ms with 18 logs on one virtual disk, and 19 ms on
tmpfs. That machine also cannot drop unsynced writes, or hold the customer's 40 GB import three times.

1. With separate disks, a real network and real power loss, does the whole brief hold, and on how few machines?
2. Does a machine serve as much among 1,000 as among 30?

The first cluster is the smallest that holds 120 shards in three zones with a core for each server and room for the network's own CPU
time: 12 servers with 8 cores, and 8 clients with 4 cores and a proxy each.

## First run

Build 3421cc7, 60 million keys, 30 nodes in five servers on each machine. Single runs of 8 to 20 s. The machines are AMD EPYC VMs whose hosts withheld
11 to 25 of the servers' 96 cores, and whose network is a user-space tunnel that took another 13. An echo message shows their share of the latency.

| Load | Server cores | Proxy cores | Checkout p50, p99, ms | Echo p50, p99, ms |
|---|---|---|---|---|
| 1.5M/s by proxy, 4 connections to each | 19.7 | 5.7 | 49, 549 | 4.8, 28 |
| The same, 64 connections | 21.4 | 7.3 | 45, 162 | 3.1, 20 |
| The same with the customer's transfers | 26.5 | 7.2 | 118, 3,637 | 5.1, 33 |
| 60,000/s by proxy | 12.3 | 3.2 | 11, 141 | 4.1, 49 |
| 1.5M/s direct, sent every 2 ms | 20.4 | | 77, 975 | 43, 569 |

- **A pipelined connection waits for the slowest of 120 shards.** Replies keep their order, so the median through a proxy follows the echo's
  99th percentile, not its median.
- **The tail of 3.6 s was one proxy** on the slowest machine, whose thread was saturated at 187,000 operations/s. We first blamed the
  handling of redirects. Eight proxies are too few.
- **Direct clients saturated their own tunnel**, as the echo shows. That row says nothing about the store.
- **4% of the load cost 58% of the CPU time**, and a million packets per second: nearly every link still carries a packet in each tick.
- Slow-host detection moved 10 to 25 primaries in each 10 s, and balancing moved them back.

### The disks filled

A run of 900,000 operations/s then met a power loss of one machine, a zone cut off with a reset of a second machine, and a power loss of
all. The recorded history had no violation, but **it lacks its final reads, because the cluster never served again.** Each disk had 7.8 GB for about
3.3 GB of checkpoints. In seven minutes only 2 to 8 of a machine's 30 nodes had written a checkpoint, so each server's log had grown to 1.5 GB. Its
replay took up to 15 s. The logs then filled every disk, and no checkpoint that could have released them fitted.
The disks were smaller than the manual advises, but the rule for starting a checkpoint ignored the free space.

## Second run

Build 0ffcd9d without profile-guided optimization, which checkpoints early on a disk that fills ([full-disks.md](full-disks.md)). The machines and
the 60 million keys are as before. With the customer's transfers, 1.5 million operations/s through eight proxies took 26.9 server cores, at a checkout
p50 of 74 ms and a p99 of 1,065 ms. The echo's were 6.4 and 46 ms. So **the latency target is still missed by far**.

Faults at 600,000 operations/s through proxies, with migrations and 1 GB of imports. The latencies are the longest of every third second.

| Fault | Longest checkout |
|---|---|
| One machine loses power for 5 s | 0.6 to 0.8 s |
| A zone is cut off | 0.6 s |
| Ten seconds later, a second machine loses power for 2 s | 8.6 s. Its shards served again while the zone was still cut off |
| All machines lose power for 2 s | 12.5 s |

The generators found no violation in 92 million operations, and no operation failed. About 420,000 had an unknown outcome. The cluster was whole
afterwards without an operator. **While 30 of the 120 shards were down, the clients completed nothing**, because every pipelined connection waited for one of them.

### One reported violation, probably the checker's

The recorded history had one `partial_transaction`. A cross-shard write had timed out in the recorder's last second, 50 s after the last fault. The final
reads found it absent from register 6, and present in another; its only other write was to register 138, which is read later. The final reads were one pass, so a
commit between the two reads gives exactly that report. **We released the machines before fetching the history, so this cause is inferred.**

The recorder now repeats its final reads until two passes agree. A third run, with 12 million keys and the same faults, had no violation in four
histories of about 37,000 requests, or in eleven short ones after them. From 20 s after the last power loss, 17 of its 10,442 successful
cross-shard requests took over 1 s, so a commit that late does occur.

Repeating the passes left the check inexact, and five disagreeing passes ended silently. The checker now requires a write with an unknown outcome
only in the reads that observed it elsewhere, or that started after such a read had ended, and matches it to a version within those bounds.
So a late commit is no violation, and a write that was partial for a while is one. The passes end once they reveal no new write of
their own recorder, which needs no limit. One atomic read of all registers was rejected: it needs a proxy, and trusts the protocol under test.

Not run at that time: 12 minutes with the 40 GB import, a destroyed machine, packet loss, slow zones and disks, Valkey, the opening minute, and the second question.

## Questions for the next clusters

- **Scale-out.** Does a machine serve as much through proxies among 120 as among 30, and how do creation, map convergence and recovery
  grow? One machine cannot say, because all its processes share the cores. The same 120 small machines run as four clusters and as one.
- **The whole on-sale.** Do 12 minutes with the 40 GB import hold, what do Valkey and 0.3.0 cost on the same machines, and does the history stay
  correct with a destroyed machine, packet loss and slow disks? About 65 GB of data in three copies, with disks of three times that, need 30 servers.

All further runs are of build 50b8a00a without profile-guided optimization, at default settings.

## Scale-out through proxies

96 servers with one core and three nodes each, and 24 clients with two cores, a generator and a proxy each. A shard had 10,000 keys, uniform traffic,
2.5 moving slots and 60 KB/s of imports. Each generator had 16 connections to its proxy, or 64 in the third row. Runs took 6 s, and the layouts alternated.
No run had a violation or a failed operation.

| Load of each generator | Rounds | Four clusters of 30, thousand operations/s together | One of 120 | Share | Checkout p99, ms: 30 | 120 |
|---|---|---|---|---|---|---|
| 256 operations in progress | 3 | 207, 181, 215 | 103, 108, 103 | 48-60% | 79-688 | 459-688 |
| 2,048 | 4 | 879, 746, 835, 833 | 272, 294, 363, 348 | **31-43%** | 102-1,081 | 582-1,049 |
| 16,384 | 1 | 2,697 | 1,169 | 43% | 381-1,180 | 1,262 |
| Open loop, 1,250/s for each shard | 3 | 120, 119, 119 | 120, 116, 119 | 97-100% | 58-463 | 549-950 |
| Open loop, 12,500/s for each shard | 1 | 1,189 | 1,157 | 97% | 168-606 | 2,851 |
| 2,048, with ticks of 8 ms | 1 | 829 | 343 | 41% | 139-459 | 721 |
| 16,384, with ticks of 8 ms | 1 | 2,602 | 1,296 | 50% | 360-1,196 | 1,393 |

**The target of 90% is missed.** We expected the links from every proxy to every server to be the cause. But at equal offered load, the large cluster took no
more server CPU time (19.6 against 20.6 cores), and only 11% more proxy time and packets. Ticks of 8 ms (`--batch-interval-us 4000`) changed little.

The likely cause is the slowest machine. A closed loop collects its operations at the slowest shard, and a connection's ordered replies wait there too.
The hosts withheld a fifth of the servers' CPU time, and 77% of one server's. With 2,048 in progress, the slowest of the four small clusters served 45 to 78% of the
fastest, and echo p99 rose from 34-60 to 54-72 ms. Four times the slowest small cluster is still 1.2 to 2.8 times the large one, so this is not a full explanation.
The servers were also about 80% busy at every load, mostly with the tunnel and steal time. We did not run machines without steal time, which would separate the causes.

| Median (range) | 30 machines, 12 runs | 120 machines, 3 runs |
|---|---|---|
| `cluster create`, s | 0.6 (0.4-1.1) | 1.5 (1.1-1.6) |
| `MIGRATESLOTS` until one client has seen all nodes agree, median of ten, ms | 53 (34-91) | 111 (86-129) |
| One poll of all nodes, which that includes, ms | 18 (10-26) | 31 (31-37) |
| From the restart of a tenth of the servers, killed for 5 s, until `cluster check` passes, s | 1.5 (1.2-2.0) | 2.6 (2.5-3.5) |

These grow more slowly than the size. The fixed choice of servers left some shards without a quorum at both sizes, so the longest checkout was the outage, up to 6.6 s.

**1,000 machines were not run.** The plan made that depend on a clean result at 120.

## Beside Valkey and 0.3.0

30 servers with 8 cores and 12 nodes each, 16 clients with 4 cores, 120 shards of 100,000 keys, 1.5 million operations/s and no transfers. Three alternating
runs of 8 s. Direct clients send every 2 ms. The three clusters existed at the same time, and the idle ones took 6 to 14 server cores, which are not counted.

| System | Thousand operations per server CPU-second | Proxies included | Checkout p50, ms | p99, ms | Echo p99, ms | Unknown outcomes |
|---|---|---|---|---|---|---|
| 0.4.0 through proxies | 52, 51, 53 | 37, 35, 37 | 104, 61, 62 | 508, 492, 283 | 66, 45, 48 | 0 |
| 0.3.0 through its proxies | 51, 45, 55 | 37, 33, 38 | 106, 126, 43 | 999, 934, 135 | 70, 67, 26 | 2,953, 13,201, 0 |
| 0.4.0 direct | 55, 52, 54 | | 45, 41, 41 | 909, 352, 1,114 | 274, 220, 236 | 12,183, 2,054, 2,029 |
| Valkey 9.1 direct, `WAIT 1`, no disk | 43, 38, 39 | | 124, 67, 77 | 3,932, 803, 1,589 | 697, 235, 311 | 673, 0, 0 |

- **Both CPU targets are missed**: 0.9 instead of three times Valkey's through proxies, and 1.4 instead of twice direct. The direct p99 is 0.57 of Valkey's, against a half.
- **0.4.0 is no cheaper than 0.3.0 here.** A server with six nodes spent 19 µs on an operation, against 9.6 with 20 nodes on loopback. We had spread the nodes for disk space.
- Without any fault, 2 to 34 primaries changed in each run of slotkv. The logs that we read, of a later run, gave `slow_host` as the reason. The direct generator abandons a
  silent connection to a former primary, which probably explains its unknown outcomes.
- Creating the Valkey cluster timed out after 180 s, because six nodes of one machine still omitted up to four replicas from `CLUSTER SLOTS`. The runs used it anyway.
- More connections to a proxy did not help. On a new cluster with 60 million keys, 16, 128 and 1,024 gave a p99 of 141, 279 and 2,425 ms, with proxies at 79, 89 and 95% of their core.

## Twelve minutes with the import

The same machines, a new cluster with 60 million keys, and 16 connections to each of 16 proxies. One run of 720 s. [Sizing](../docs/operating/sizing.md) has the main figures.

- Checkout p99 of the 72 windows of 10 s had a minimum of 99 ms, a median of 192 and a maximum of 1,245. Three consecutive windows exceeded 1 s.
- Of the 43 seconds whose longest checkout took over 1 s, 36 had it on two of the 16 clients, for primaries all over the cluster. We infer that those clients or their proxies were saturated.
  Every proxy averaged 0.77 to 0.81 cores, above the manual's 70%.
- The servers took 37.5 cores, the proxies 12.7, and the servers' tunnel and kernel threads 47. The hosts withheld another 32.
- The sweep made 17,776 migrations of 456 million keys, and the servers wrote 1.5 GiB/s together.
- 111 primaries changed. Since its creation, the cluster had 255 changes, and each was a transfer: 127 for a slow host, and 128 for balance.
  **So balancing undoes about as many moves as eviction makes.** We did not measure whether `evict-slow-hosts no` is better on such machines.

## A destroyed machine, packet loss and slow disks

The same cluster then served 1.5 million operations/s for 240 s, and imported another 13 GiB. Round trips between zones had 2 ms added, and disks were capped at 125 MiB/s.

| Seconds | Fault | Checkout p99 of windows of 5 s, ms | Longest checkout, s |
|---|---|---|---|
| 0-15 | None | 160-541 | 0.9 |
| 18-48 | One zone loses 2% of the packets that it sends | 446-1,622 | 3.0 |
| 68 | A server is destroyed. Its four primaries have successors within 0.5 s | 647-705 | 1.4 |
| 80-140 | That server is absent | 231-1,114 | 2.6 |
| 141-209 | An empty server at its address copies 8.2 GiB | 352-1,376 | 2.9 |

Of the 111 seconds with a checkout of over 1 s, 108 had it on three clients, so the faults are hard to tell from the noise. The generators found no violation, failed operation
or unknown outcome in 360 million operations. The recorded history has 94,188 lines, including cross-shard transactions through a proxy, and no violation.
129 of its requests timed out; half of the recorder's clients wait only 0.5 s.

Afterwards, without load, `recovery` killed three servers of different groups. **`cluster check` passed only 108 s after their restart**, which is longer than the 68 s of the
copy to an empty disk. Such a server held up to 18 GiB of checkpoints and logs, so we infer that reading them at 125 MiB/s took that time. We fetched their logs too early to confirm it.

Not run: 1,000 machines, the opening minute, fewer than 30 servers with the whole import, and a power loss with the whole import, for which the disks that drop unsynced writes were too small.
