# Two recoveries had the same epoch

**Found by** an independent tester (a model). Two members were recovered without the third. Later they failed, and the third was recovered
with `--fenced`. The discarded two served again after some restarts, and overwrote a later write. With a failover between the
recoveries, the survivor's record lost in every map instead.

**Cause.** The epoch came only from the terms of the members that answered.

**Fix.** It also exceeds the epoch of the shard's record in the map. That does not help a survivor that is cut off, or is in the only shard.
So a recovery that removes members adds 16. A survivor that has missed such a recovery is itself discarded, and must not be recovered.

**Cost.** A read position has 16 bits for the epoch, which last for 3,855 such recoveries of one shard. A survivor that has missed 17 lossless
recoveries, and reaches no other shard, still gets too low an epoch.

**Tests.** `RecoveredShardTest.SurvivorDiscardsTheMembersOfARecoveryThatItHasNotHeardOf` and `EpochExceedsThatOfTheClusterMap`.
`EpochExceedsThoseOfSeventeenMissedRecoveries` is expected to fail.
