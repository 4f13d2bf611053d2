# After a power loss, one waiting shard stops a cluster of three

**Found by** a review of [the rule of over half](unfenced-witness.md), and reproduced in the simulator (both by a model). One machine
or disk did not return. Its shard waited as intended, and so did the other two, which each needed both others.

**This is a cost of that rule, and stays.** `slotkv shard recover` on each waiting shard ends it without a loss. A power loss after which
every machine returns needs no operator, and from four shards on, one waiting shard stops no other.

| Tried | Why it fails |
|---|---|
| Half of the other shards suffice | To two restarted shards, a silent third looks the same whether it is down or has recreated both |
| Nodes of a waiting shard answer provisionally from their disks, beside one shard with a current state | An independent tester (a model) lost a write with it. A replaced member and a lagging one were a majority of an outdated record, and neither had the fence. Discarded members did the same |

**Tests.** `DiscardedNodeTest.WaitingShardIsNoWitness`, and `PowerLossTest` with 4, 5 and 40 shards.
