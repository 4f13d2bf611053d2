# Spreading the cluster map

## Problem

After a failover or a handoff every node should redirect correctly within 250 ms, at up to 3,000 nodes
and with a third of them dead. An idle node should pay almost nothing. A full mesh needs 2,999 links
per node. Since each shard detects its own failures, gossip only has to carry changes.

All figures are from `topology_test` with `SLOTKV_GOSSIP_SHARDS=1000` and seed 1: simulated time, 1 to
2 ms per hop. Each variant changes one constant or one line of `gossip.h` or `gossip.cpp`.

## Push, or digests alone

| One failover | Convergence | Bytes per node |
|---|---|---|
| Digests every 500 ms, no push | 3,884 ms | 4,359 |
| With push | 11 ms | 1,350 |

Pushing is also the cheaper of the two: finding a difference costs 1.3 KB of bucket digests and a
whole bucket in each direction.

## Number of links

| Ring distances | Links | One failover | With a third of the nodes down | 300 handoffs |
|---|---|---|---|---|
| Powers of 16 | 3 | 38 ms, 351 B | No convergence in 60 s | 222 ms, 17 KB |
| Powers of 4 | 6 | 17 ms, 676 B | 250 ms | 103 ms, 28 KB |
| **Powers of 2** | 12 | 11 ms, 1,350 B | 11 ms | 64 ms, 54 KB |

A push misses a node if all its k senders are dead. That is expected for 3,000 / 3^k nodes: 4 at k = 6,
which then wait for a digest, and 0.006 at k = 12. With 3 links some nodes have no live neighbor in
either direction. Receiving each record 12 times is the price of having no failure detector.

Distances count nodes, not ID space as in Chord. Chord's links are more stable when nodes join, but a
node just after its predecessor can have a single sender. That variant was not built.

## Batching

| Minimum interval | 300 handoffs at once | 500 handoffs in 500 ms: messages per node | Then converged after |
|---|---|---|---|
| 1 ms | 12 ms | 3,971 | 10 ms |
| 5 ms | 19 ms | 1,193 | 15 ms |
| **20 ms** | 64 ms | 303 | 68 ms |
| 50 ms | 154 ms | 123 | 158 ms |

Bytes hardly change (53 to 56 KB for the 300 handoffs), but each message wakes a thread that also
serves clients. 20 ms caps a node at 600 pushes per second and leaves a factor of three to the target.
A single change is never delayed, because the interval starts with a push.

## A message rate that does not grow with the cluster

600 pushes per second are still too many for a small machine, and the rate of handoffs grows with the
cluster. A broadcast tree would send each record once, but loses a subtree at every dead node, and six
nodes publish each handoff. It was not built. Instead, a node that has used up a burst pushes to its
neighbors in turn. At 1,000 handoffs per second:

| Neighbors per 20 ms | Messages per node and second at 3,000 nodes | Converged after, 360 nodes (four seeds) | 3,000 nodes |
|---|---|---|---|
| All | About 600 | Not recorded | 68 ms |
| **Two** | 109 | 147 to 165 ms | 208 to 228 ms |
| One | 59 | 265 to 288 ms | 349 ms |

The first version used one neighbor, and its test had been relaxed to 200 handoffs per second, which hid that
it missed 250 ms. Two neighbors pass at the original rate and limit.

With one neighbor, 360 real nodes on eight cores used 1.26 to 1.32% of a core each at 100 handoffs per second.
With all, they used 2.00 to 2.06%, which saturated the cores at 46 to 63 handoffs per second (three
alternating runs). That includes a second change: every primary used to write the whole map to its log every
2 s while anything moved. At 120 one-core machines and about 33 handoffs per second, the two changes made no
measurable difference to throughput.

## Nodes that share a server

A server with 20 nodes sent 2,100 messages a second while slots moved, each to another server than the last. Its nodes now merge each other's slot assignments in
memory, and share the burst and the rate of four nodes. Each still forwards every assignment to all its neighbors in turn, so the ring's coverage is unchanged.
At 1,000 handoffs per second, 360 nodes and six seeds:

| | Pushes per server and second | Converged after |
|---|---|---|
| Each node by itself | 2,000 | 148 to 167 ms |
| **Servers of 20 nodes** | 400 | 37 to 50 ms |
| The same, with six nodes that have a server of their own | 400 | 96 to 139 ms |

A burst is refused while a reserved turn is pending. Without that rule, both spent the rate, and one server of nine nodes sent 672 messages a second
against a limit of 490.

The rate of two nodes was not tried: by calculation, a single node would then miss 250 ms in 8% of the cases. Delaying the sends on each link was not built either,
because it slows every hop, and gains nothing once a server has more peers than messages.

## Many clients request the map

A fragmented `CLUSTER SLOTS` reply has 4 MB. Caching it had removed the encoding, but not the copy and the
send. 500 clients sent it to one node at once, on a busy machine:

| Rule | Longest wait of another client | All 500 answered |
|---|---|---|
| None | 2.7 to 5.5 s | 4.9 to 6.3 s |
| Pause for three times the handler's time | 0.7 to 1.4 s | 4.4 to 6.6 s |
| At most 200 µs of such replies per batch | 0.06 to 1.8 s | 2.5 to 4.1 s |
| **Pause for as long as the whole iteration took** | 53 and 82 ms | 11.3 and 11.6 s |

The second rule overlooked that sending costs more than the handler. The third failed because one slow reply
already ends a batch, so the next request got a new quota and the queue stayed in order.

## The map

A table of 16,384 assignments takes 256 KB per copy. Runs of equal assignments take 24 KB at 1,000
shards, and only redirects pay for the binary search. A digest over runs must not depend on where the
runs happen to be split, so slot s has the weight h(s + 1) - h(s), and a run's sum telescopes. 3,000
copies with their messages peak at 1.3 GB, most of it shard records.

A node's first map is not pushed. At 3,000 nodes that would be 12 copies of over 100 KB per node, all
known to the recipients. It sends its digest on all links instead, which also opens them before the
first failover needs them.

## What is slower than the rest

A healed partition took 15 to 289 ms over 12 seeds at 360 nodes. The likely cause of the slow runs is
a node whose senders are all on the other side: those records are not new to them, so they do not
push, and the node waits for a digest. The digest interval bounds that case, and 500 ms keeps it
under a second.

## The cost at scale in build 2df0a55

### Measured: 360 processes

`python3 -m benchmarks.measure_topology` starts 120 shards on loopback. The figures are the median and
the worst sample of three runs of build 2df0a55 on an idle 32-core AMD EPYC virtual machine.

| | Median | Worst |
|---|---|---|
| `slotkv local start --shards 120` | 0.9 s | 1.0 s |
| Idle CPU of a primary, in percent of a core | 0.25 | 0.33 |
| Idle CPU of a replica | 0.14 | 0.21 |
| Mean CPU of a node at 100 handoffs per second | 1.49 | 1.53 |
| RSS of an empty node | 13.7 MB | 14.4 MB |
| Disk of an empty node | 0.29 MB | 0.29 MB |
| From `MIGRATESLOTS` of an empty slot until all nodes redirect correctly | 25 ms | 65 ms |
| From SIGKILL of a primary until all nodes redirect correctly | 26 ms | 72 ms |
| Server CPU for one `CLUSTER SLOTS`, 120 ranges (30 KB) | 0.11 ms | 0.11 ms |
| Longest wait of another client while 500 connect to one node and request it | 59 ms | 79 ms |
| Server CPU with the map fully fragmented, 16,322 ranges (4 MB) | 3.0 ms | 3.1 ms |
| Longest wait of another client while 500 request that map, which takes them 4 s | 13 ms | 13 ms |

The format of `CLUSTER SLOTS` repeats a shard's nodes for each range, about 245 bytes. Adding or
removing one shard of N adds up to N ranges.

### Simulated: 3,000 nodes

`SLOTKV_GOSSIP_SHARDS=1000 build/release/tests/bin/topology_test` runs the production map and gossip
code over a network with a one-way delay of 1 to 2 ms, in 1.3 GB. Without the variable it runs 9 and
360 nodes. Cells show the time until all running nodes agree, and the mean payload that a node sent.

| Seed 1 | 9 nodes | 360 nodes | 3,000 nodes |
|---|---|---|---|
| Outgoing links | 4 | 9 | 12 |
| Idle traffic, at most | 84 B/s | 84 B/s | 84 B/s |
| One failover | 4 ms, 0.4 KB | 8 ms, 1.0 KB | 11 ms, 1.4 KB |
| One failover, a third of the nodes down | 4 ms, 0.3 KB | 8 ms, 0.7 KB | 11 ms, 0.9 KB |
| 300 handoffs at once | 23 ms, 18 KB | 82 ms, 40 KB | 64 ms, 54 KB |
| The last of 1,000 handoffs per second, at about 110 messages per node and second | 63 ms, 3 KB | 165 ms, 24 KB | 208 ms, 40 KB |
| A third of the primaries fail at once | 4 ms, 0.4 KB | 45 ms, 33 KB | 64 ms, 368 KB |
| A partition heals, after a failover and a handoff in a third of the shards | 382 ms, 0.6 KB | 17 ms, 21 KB | 302 ms, 234 KB |

The last two rows grow with N because the number of changes does. Replies to digests can briefly
double a node's outgoing links.

An error on which `slotkv` acts ends with a reason code, such as `(reason=loading)`. `src/util/reason_codes.h` lists them.

## Details as of 0.4.0: gossip

The nodes form a ring in the order of their IDs. Each sends to the nodes at distances 1, 2, 4, ...

- **Push.** A node forwards each record that is new to it to all those neighbors: at once after a
  quiet period, and otherwise in one batch every 20 ms.
- **Rate limit.** After a burst of 100 messages, slot assignments go to two neighbors every 20 ms, in
  turn. Shard records, and so failovers, always go to all.
- **Repair.** Every 500 ms a node sends a digest of its map to one neighbor. If it differs, the two
  compare 128 bucket digests and exchange the buckets that differ.
- **Start.** A new process sends a digest to all neighbors, or to one while the cluster is being created. A new
  shard publishes its first record once all members serve, or after 1 s. Without slots it waits for all of them, or for a
  new primary or member, because a record makes it a witness. If the cluster has a spare, a member's
  silence of 5 s ends that wait.
- **Clock.** Each digest is followed by the sender's *gossip time*, on which all nodes converge whatever
  their wall clocks show. Only batch pacing uses it.
- **Membership.** A new process asks its shard's members and the nodes of two other shards to
  confirm it, every 20 ms. Once all members have answered, it asks one shard more than it needs.
  After 1 s it asks the next ones every 100 ms.

Gossip has no failure detector. Only the members of a shard watch each other.
