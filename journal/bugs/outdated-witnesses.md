# Retired shards confirmed a discarded one, and a survivor's old disk got witnesses

**Found by** a review, and reproduced in the simulator (both by a model).

| History | Cause | Fix | Test of `DiscardedNodeTest` |
|---|---|---|---|
| Removed shards restart beside a discarded one whose map still lists them | They have no fence, and since [the stored map waits for the confirmation](discarded-node-gossip.md), they did not see their own tombstone | A node whose log has the retirement is no witness | `RetiredShardsAreNoWitnesses` |
| The survivor of a recovery starts with a disk from before it, beside the discarded nodes | The newer record lists the survivor, so the witnesses confirmed it. It could serve with the others until gossip reached them | A witness answers no node of an earlier recovery epoch than its record of that shard | `SurvivorWithADiskFromBeforeTheRecoveryGetsNoWitness` |

The first fix let two retired shards wait for each other after a power loss, as an independent tester (a model) showed. A retired shard
now publishes its tombstone once its own members have answered (`RetiredShardTest`).

If no other shard has heard of the recovery, the second history equals a power loss, which no rule can refuse.
