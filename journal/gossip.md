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
