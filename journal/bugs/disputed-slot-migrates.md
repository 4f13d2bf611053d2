# A slot with a lost handoff could migrate again

**Found by** an independent tester (a model), in the fix of [the discarded node's map](discarded-node-gossip.md). A recovered shard
moved such a slot to a third shard, and the real owner then deleted its newer keys.

**Cause.** Only client requests waited for the target's answer, and the new handoff had the later epoch.

**Fix.** A migration fails at its handoff while the map has another, later assignment of one of its slots.

**Test.** `MigrationTest.SlotWithALaterOwnerInTheMapIsNotHandedOff`.
