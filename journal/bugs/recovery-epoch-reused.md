# Two recoveries had the same epoch

**Found by** an independent tester (a model). Two members were recovered without the third. Later they failed, and the third was recovered
with `--fenced`. The discarded two served again after some restarts, and overwrote a later write. With a failover between the
recoveries, the survivor's record lost in every map instead.

**Cause.** The epoch came only from the terms of the members that answered.

**Fix.** It also exceeds the epoch of the shard's record in the map. That does not help a survivor that is cut off, or is in the only shard.
So a recovery that removes members adds 16. A survivor that has missed such a recovery is itself discarded, and must not be recovered.

A survivor that had missed 17 lossless recoveries, and reached no other shard, still got too low an epoch. The step is now 2^16 + 16.
The high bits thus count the recoveries that discarded members, and a member that was not discarded has taken part in all of those. The
low 16 bits are as before, and read positions and slot epochs use only them. Slot epochs must stay far below the step of `shard recreate`.

**Cost.** Those 16 bits last for 3,855 such recoveries of one shard, or 65,535 others. After one, terms exceed 2^36.

**No fix exists** for `--fenced` on a node that an earlier recovery has discarded, if it reaches nobody who knows. Let a recovery keep A and
discard C, and let A, D and E serve and then lose power.

1. C's disk and all that it receives equal those after the loss of both other disks. That recovery is promised, so C must serve.
2. A, D and E start while C is cut off. Their disks and messages equal those of a plain power loss, so they must serve without an operator.

Both then acknowledge writes, whatever their epochs. Only emptying C's disk breaks step 1, and docs/guide/guarantees.md already requires
that before the next repair.

**Tests.** `RecoveredShardTest.SurvivorDiscardsTheMembersOfARecoveryThatItHasNotHeardOf`, `EpochExceedsThatOfTheClusterMap` and
`EpochExceedsThoseOfSeventeenMissedRecoveries`. `EpochExceedsThatOfARecoveryThatHasDiscardedTheSurvivor` is expected to fail.
