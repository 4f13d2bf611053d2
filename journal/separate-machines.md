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

Not run: 12 minutes with the 40 GB import, a destroyed machine, packet loss, slow zones and disks, Valkey, the opening minute, and the second question.

## Questions for the next clusters

- **Scale-out.** Does a machine serve as much through proxies among 120 as among 30, and how do creation, map convergence and recovery
  grow? One machine cannot say, because all its processes share the cores. The same 120 small machines run as four clusters and as one.
- **The whole on-sale.** Do 12 minutes with the 40 GB import hold, what do Valkey and 0.3.0 cost on the same machines, and does the history stay
  correct with a destroyed machine, packet loss and slow disks? About 65 GB of data in three copies, with disks of three times that, need 30 servers.
