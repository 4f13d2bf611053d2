# How many servers an agent starts, and why a split did little

## Problem

Six shards at 1.5 million operations/s with transfers had a checkout p99 of 2.2 s, against 9 ms in 0.3.0. Each host ran its six nodes in one server, and left five cores idle.
All figures are from a shared 32-vCPU AMD VM and the ordinary build, with reserved cores and a shared disk.

## The default

A split comes after seconds at best, so the initial count has to suffice. Single runs of 6 s with six cores for each host:

| Servers on each host | CPU µs per operation | Checkout p50, ms | p99, ms |
|---|---|---|---|
| 1 (on another VM) | 2.4 | 598 | 2,163 |
| 2 | 3.5 | 3.3 | 10.0 |
| **3** | 3.8 | 3.1 | 6.9 |
| 4 | 4.5 | 2.8 | 6.8 |

| Rule | Verdict |
|---|---|
| One server for each core | Twelve light shards on nine cores would pay a tenth more CPU time ([shared-event-loop.md](shared-event-loop.md)), and these six shards 7.1 µs |
| One for each two cores | A lightly loaded host with 12 nodes and 32 cores, or a container with a small quota on such a host, would run 12 servers |
| One for each two of the first eight cores, or for each six nodes if that is more | Chosen first. But 12 nodes on eight cores then had four servers, and the main job on [separate machines](latency-on-separate-machines.md) took 39 cores instead of 29 |
| **The same by cores, but only for up to eight nodes, which would otherwise share one server** | Chosen. Nine to 14 nodes get two servers, as in 0.4.0, although eight nodes can get four. A load that saturates both waits for a split |

The layouts of 12 shards on nine cores, and of 36 and 120 shards on 18, do not change. At default settings the six shards now have a p99 of 7.9 ms (6.1-8.3) in three runs, at 4.3 µs (4.3-4.6).
Three shards on nine cores get two servers on each host. In single closed-loop runs with 384 operations in flight, one, two and three servers served 684, 801 and 585 thousand operations/s.

**The cost** falls on hosts with at least three cores and up to eight nodes. The six shards use 1.8 times the CPU time of the saturated server, and a lighter load pays the fixed cost of up to four loops.
Closed loops on three shards use a third more for each operation, and a saturated proxy serves a tenth to a fifth less. `--servers 1` restores the former layout. The count follows the agent's CPU affinity and [its cgroup's quota](bugs/server-count-ignores-cpu-quota.md).

## The split

It did little for two reasons.

1. It needs 5 s of saturation and 0.3 s of a stable plan, so it began in the last second of a run of 2 + 6 s. We kept the delay: nodes never move back, and a fill of a few seconds also saturates a loop.
2. **It moved the nodes, but not their load.** Only primaries move, and a primary hands over its role when it stops. All three hosts split at the same moment, so each old server inherited the primaries of
   the others, and the new servers held only replicas. The hosts' counts of primaries stayed even, so nothing moved them back. Further splits followed every 5.5 s, with the same effect.

| Option | Verdict |
|---|---|
| Move replicas, with the leases of [hot slots](hot-slots.md) | Not built. A lease admits one member of a shard in 1.5 s, and replicas on hosts without an idle core would hold them for ever |
| Balance primaries by their servers' load | Not built. It needs loads in the cluster map |
| **The moved node takes its role back** | Chosen. The agent leaves a file in the new server's directory, and that server repeats the node's `CLUSTER FAILOVER` for up to 10 s |

A file leaves the assignment readable for older servers. The return costs a second handover, and the balancer then leaves that primary alone for ten minutes, as after an operator's failover.

Six shards at 2.3 million operations/s on tmpfs, from one server on each host, in one run of 20 s each:

| | Rounds of splits | The last came after the first by | Checkout p50, ms | p99, ms |
|---|---|---|---|---|
| Before | 3 | 12 s | 10.0 | 1,573 |
| Now | 1 | | 4.7 | 1,040 |

## What stands in the way

The remaining second of p99 is the backlog of the 5 s before the split. A load that exceeds the initial servers still has it.
