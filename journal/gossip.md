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
