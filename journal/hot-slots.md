# Hot keys, and moving them apart

## Problem

With 80% of the load on three hash tags of one shard, one event loop limited the cluster until an operator acted, and `rebalance` then planned
445 cold slots. Slots had only access counts, so neither a slow script nor a large value had a name.

## Sampling

A node times one request in 128 and the first 16 of each second. It also records each request of 250 µs or more, from the clock reads that the slow log already makes,
with a weight of one. So a preemption is not multiplied by 128, and a rare script is not missed. Space-Saving with 64 counters ranks the keys.

At the on-sale's 4,000 operations/s for each node that is about 50 samples per second. At an assumed 1 µs for each, they cost 0.15% of its 8.7 µs per operation.
Every other request pays a decrement and two comparisons. **This is a calculation.** Paired runs resolve only about 1.5% ([command-timing.md](command-timing.md)).

The first version read the batch clock, each read of which stands for work in the simulator. It broke a test of fairness, so samples have their own clock.

## Who decides

| Option | Verdict |
|---|---|
| The agents | They see only their host, and have no client connection |
| Loads in the cluster map | Constant gossip for a rare decision |
| **The saturated primary asks the other primaries** | No message otherwise, no new replicated state, and the simulator runs it |

A target must have less than half of the slot's load, so each move lowers the sum of the squared loads, and a slot that is alone stays. Simultaneous plans can choose one
target, which then passes a slot on after its hold-off. `rebalance --by load` calls the same planner first: with 6 and 120 shards it moves 2 slots.

**The first benchmark moved nothing**, because checkouts spanned neighboring slots, and a slot that a request has spanned is pinned: a program on a static cluster would
otherwise get `CROSSSLOT` at its peak. The generator now treats each hot slot as one event, whose buyers stay within it. A workload like the earlier one needs
`spread-spanned-slots yes` or slot groups.

## Hot replicas

The agents of different hosts could stop two members of a shard at once, so the primary leases the right to move to one member at a time. Turns by the wall clock would
need no message, but would wait for the turn and trust the clocks.

`benchmarks.hot_tags` with six shards, nine server cores and three for the generator. These are single runs on a machine with a load average of 15 to 90.

| Version | On three shards after | Servers of the nine members | Million operations/s | Unknown outcomes |
|---|---|---|---|---|
| Any hot member moves after 2 s | 4.3 s | Nine after 17 s | 1.1 to 2.4 | 30,284 |
| A node stays hot for 5 s; a former primary redirects for 100 ms | 5.3 s, 4.1 s | Seven members alone after 12.5 s, 10.4 s | 1.1 to 2.3 | 14,881, 11,928 |
| Replicas move first; it redirects until 50 ms pass without a redirect | 5.4 s, 5.5 s | Seven after 12.6 s, 14.7 s | 1.05 to 1.8, 1.4 | 0 |
| **A replica needs 5% of its loop, not 15%** | 4.2 s | Seven after 8.9 s | 1.1 to 1.4 | 0 |

Replicas missed the threshold of 15%, since the writes that they apply are not sampled. Moving primaries gained more throughput within a run, but each is a failover.

Two more runs of the last version moved nothing, while the machine was at its busiest. We suspect steal time, which was 9% in the next run: CPU time omits it, so a loop that
never sleeps can stay below 90%. Wall time would see that, but would also move slots on an oversubscribed machine, where it gains nothing.

On twelve cores that nothing else used, six later runs had the tags on three shards after 4.6 to 5.3 s, and all nine members on different servers after 11.7 to 16.6 s.
Three of these also timed the primaries: each shared its server with no other hot member after 10.0, 10.5 and 10.8 s, so the target of 10 s is narrowly missed. No operation failed,
the longest stall was 404 ms, and throughput rose from about 1.2 to 2.2 million operations/s or more. An agent moves one node at a time, in about 0.9 s, and each has three to move.

The migrations took 2 to 2.6 s for 6 to 10 MB each, probably because transfers yield on an overloaded loop. Exempting these is untried.
