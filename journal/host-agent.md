# Sharing wake-ups, messages and syncs among a host's nodes

## Problem

At 12,500 operations/s a node's batch holds a dozen requests, and each batch pays alone for its wake-ups, two
peer messages, their acknowledgements and three syncs. `python3 -m benchmarks.density` runs twelve such shards
on three simulated hosts and nine cores. Figures are µs of CPU time per operation for all nodes, agents and kernel
threads, with multiplexed clients, on an idle 32-vCPU VM. Each range covers three or more runs. The VMs differ by
about 15%, so compare only within a table.

| System | CPU µs | Checkout p99, ms |
|---|---|---|
| Valkey 9.1, `WAIT 1`, no disk | 48.3-49.8 | 4.5-5.25 |
| slotkv with agents that never tick | 53-57 | |
| slotkv with a tick of 2 ms, before the tuning below | 18.4-22 | 4.2-7.6 |

## Design

**The agent knows nothing of Raft.** The first design let it acknowledge entries for a replica, which needs a
delegation that the replica must revoke before it votes. Instead the replica wakes once per tick, checks and applies
the entries itself, and hands over its log write together with the finished acknowledgement. The agent only
holds that message until the sync. This costs a wake-up for each replica and tick, which is why we have 0.25 wake-ups per
operation where the model has 0.22. In return no Raft rule has a second implementation.

**The agent is optional at every instant.** A node keeps its own log, links and pacers, and returns to them when
ticks stop for 100 ms. So a dead or paused agent is no new way to lose a host. The price is two paths.

**Hot nodes do not share.** From 35% of a core, a node fills its own batches, and would hold up each phase of the
tick for its neighbors. Writes over 128 KiB also go to the node's own log.

**The shared log is two files that alternate**, each starting with a snapshot of the open streams. A ring would let
one paused node pin its tail.

## Tuning

| Tick | CPU µs | p99, ms | Wake-ups per operation |
|---|---|---|---|
| 1.5 ms | 22.4-23.2 | 4.0-4.5 | |
| 2 ms, chosen | 18.4-22 | 4.2-7.6 | 0.25 |
| 2.5 ms | 16.9-18.5 | 4.8-5.1 | 0.215 |

2.5 ms leaves no room under the limit of 5.25 ms for a slower disk.

| Cores of the sharing nodes | CPU µs | p99, ms |
|---|---|---|
| Any | 23.2 | 4.0 |
| A common set, loaded to at most 95% | 16.4-20 | 5.4-8.5 |
| To 75% | 18.4-22 | 4.2-7.6 |
| To 45% | 21 | 4.0-4.4 |
| One core of the set for each node, to 75% | 18.1-19.7 | |
| The same to 55% | 17.7-19.9 | 4.3-4.9 |

Once each node has its own core, further cores cost little. Six alternating runs on one VM:

| Highest load of a core | CPU µs | p99, ms | p99 with transfers, three runs on different VMs |
|---|---|---|---|
| 55% | 18.75 (16.5-19.5) | 4.3 (4.2-5.6) | 7.6 (6.6-8.3) |
| 37%, chosen | 18.7 (18.0-20.2) | 4.0 (3.7-5.05) | 6.0 (6.0-6.1) |

Beside Valkey, 55% gave 2.6 times its work per core, with p99 over the limit in two of three runs. On another VM, 37% gave 2.4
times and met the limit in all three.

| Other attempt | Result |
|---|---|
| Waking a host's replicas together, after all bundles have arrived | 6% less in one comparison. Kept |
| Polling the agent's links only in the phases that use them | 0.01 fewer wake-ups per operation. Kept |
| Forking the nodes without `exec` | 0.91 times ([agent-supervisor.md](agent-supervisor.md)). Kept |
| A blocking sync in the agent's thread | 18.6 against 17.0 µs. Rejected |
| Link-time optimization | 11% in the first comparison, nothing when repeated. Rejected |

## Pooled clients

With three generator threads, pooled clients seemed to cost 24-33 µs against Valkey's 46-55. But the generator was
saturated, and so batched for the server. With ten threads it is 33-37 against 55-56. Each request has its own
`recv` and `send`, which no tick removes.

## Lean processes

`experiments/lean-processes.patch` keeps the common tick, cores and address layout, but each node uses its own log and
links. Three alternating runs with ten multiplexed clients and 100,000 keys per shard:

| System | CPU µs | Wake-ups | Checkout p99, ms |
|---|---|---|---|
| Agent, chosen | 26.0 (25.5-27.2) | 0.24 | 5.9 (5.9-6.1) |
| The same before the proxy, health reports and notifications (79c1ae7) | 25.5 (24.2-25.7) | 0.24 | 5.7 (5.6-8.8) |
| Lean processes | 44.9 (44.2-49.5) | 0.67 | 4.9 (4.8-7.8) |
| Valkey | 55.3 (54.1-55.9) | 0.54 | 4.1 (3.3-4.2) |

So the shared log and links give two thirds of the gain. These lean processes still have a log thread. Linux AIO
[only moved its cost](closed-loops.md) to kernel workers.

## Hot nodes

`experiments/hot-nodes-share.patch` removes the limit of 35%. Six shards, three alternating runs:

| Operations/s per shard | Hot nodes use | CPU µs | Checkout p50, ms | p99, ms |
|---|---|---|---|---|
| 250,000 multiplexed | Their own log, chosen | 5.3 (5.2-5.3) | 3.7 | 9.7 (7.6-10.9) |
| | The shared log | 3.2 (3.1-3.2) | 6.4 | 13.8 (12.8-14.5) |
| 50,000 pooled | Their own log, chosen | 27.1 (26.7-27.3) | 3.5 | 32 (28-40) |
| | The shared log | 21.1 (21.0-21.1) | 6.4 | 172 (139-221) |

We had guessed that a hot node gains nothing from sharing. It saves 22 to 40%, but the median alone then exceeds the
latency limit. Part of that saving is probably the [longer tick](adaptive-tick.md) that its slower commits cause.

## Roofline

`slotkv-null-hosts-bench DIRECTORY 12 CONNECTIONS_PER_NODE 3` runs 36 node processes and three agents with the same
wake-ups, packets and syncs, and no other work. CPU µs in three runs on one VM, which was among the slower ones:

| Connections per node | Null hosts | slotkv | Valkey |
|---|---|---|---|
| 10 | 15.1 (14.1-15.2) | 25.7 (25.7-30.0) | 55.7 (55.0-56.4) |
| 256 | 18.1 (17.4-19.0) | 31.8 (30.0-32.5), on another VM | |

slotkv is 1.7 times from this floor. With 5 µs for the commands, the design reaches at most 2.8 times Valkey's work
with ten clients, and 2.4 times with pools. More needs fewer client packets or a longer tick.

We guessed that the remaining 11 µs were cold code, and built with profile-guided optimization, trained on this same
benchmark. It took 28.7 (25.6-28.9) µs against 25.7 (25.7-30.0), so it was not adopted.
