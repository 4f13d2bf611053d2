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
