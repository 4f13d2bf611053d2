# A shard that was down during `shard recreate` confirmed the discarded one

**Found by** an independent tester (a model), in the fix for [two lost shards](two-lost-shards.md). Both shards started again
behind a partition, and the discarded one acknowledged writes.

**Cause.** The command skipped the shards that were down, and one shard without the fence sufficed as a witness.

**Fix.** A restarted shard needs over half of the other shards, or 16. Requiring all would let one lost shard stop a cluster after a
power loss. If so many are down that they could still confirm it, `recreate` says so.

**Cost.** With three shards, a restart of one beside another without a quorum needs `slotkv shard recover`.

**Test.** `DiscardedNodeTest.ShardThatMissedTheFenceIsNoSufficientWitness`.

The same tester had the restarted nodes of an abandoned `recreate` confirmed by the one shard that had missed `UNFENCESHARD`. The rule
above covers that too, and `shard recover` now names each shard that it could not tell.
