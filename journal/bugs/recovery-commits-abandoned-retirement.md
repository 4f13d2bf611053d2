# A recovery removed a shard that had slots

**Found by** a tester's lead, and reproduced on real processes (both by models). A primary was cut off with an uncommitted `RETIRESHARD`.
Its successor received a slot, and then the other two disks were lost. After `shard recover`, the slot had no owner, and `shard recreate`
refused the removed shard.

**Cause.** The recovery committed the retirement, and the tombstone is permanent.

**Fix.** The tombstone waits for [the survey](migration-before-gossip.md), which revokes the retirement if a slot is assigned to the shard. Revoking it always would be
unsafe: a tombstone may be on its way, and would discard slots that arrive before it.

**Cost.** The removal of a recovered shard waits until every other shard has answered.

**Test.** `RecoveredRetirementTest`.
