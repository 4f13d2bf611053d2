# After a power loss, one waiting shard stopped a cluster of three

**Found by** a review of [the rule of over half](bug-unfenced-witness.md), and reproduced in the simulator (both by a model). One machine
or disk did not return. Its shard waited as intended, and so did the other two, which each needed both others.

**Cause.** Only a shard with a primary answered as a witness.

**Fix.** A node with an intact disk but no current state answers provisionally, unless its log has the fence. A restarted shard needs
one shard with a current state, as before that rule, and over half with either kind of answer. A provisional majority is wrong only if
one of its disks is old and the other missed the fence.

Lowering the rule to half would undo the earlier fix. To two restarted shards, a silent third looks the same whether it is down or has
recreated both. So with three shards, one of which has two machines down, the others still need `slotkv shard recover`.

**Tests.** `PowerLossTest` with 3, 4 and 40 shards, and `DiscardedNodeTest.WaitingShardWithTheFenceIsNoWitness`.
