# A recovered target dropped the last copy of a slot

**Found by** a developer (a model), with a tester's script of random recoveries during migrations. No shard served the slot afterwards.

**Cause.** The survivor had the prepared copy, but not its activation. The source had ended the job, and answered any question about an
ended job with an abort.

**Fix.** The source repeats a handoff from its history to a prepared target. A slot that has moved on since is disputed, as after any
[repeated decision](slot-activated-twice.md).

**Cost.** None in other cases. The slot loses the writes that the survivor lacks, like the shard's other slots. Those include its groups
and import records, which the activation carried, and the chunks after a revoked seal.

**Tests.** `RecoveredShardTest.TargetThatLostAnActivationKeepsItsPreparedCopy` and `TargetThatLostAnActivationServesNoSlotThatHasMovedOn`.
