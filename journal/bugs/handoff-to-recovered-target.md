# SETSLOT NODE handed a slot off to a recovered target that had lost its copy

**Found by** an independent tester (a model), on real processes. A target was recovered between `SETSLOT MIGRATING` and `NODE`, on a
member without the copy. `NODE` then made the healthy source delete the slot's keys.

**Cause.** A source in `kPrepared` assumed that only its own decision ends the target's preparation.

**Fix.** The source remembers the target's recovery epoch at the acknowledgement of the seal. If a progress message or the cluster map
shows a later one, `NODE` copies the slot again. A fresh report of `kPrepared` is not enough, since it can describe a revoked seal.

**Open.** A source that has not heard of the recovery still hands off, as it does just before one.
`SourceKeepsTheSlotIfNothingReportsTheRecovery` is expected to fail.

**Cost.** A new primary of the source does not know that epoch, so it copies again if the target has ever been recovered.

**Tests.** `ManualRecoveryTest.NodeStepOnARecoveredTargetRepeatsTheCopy`, `NodeStepOnANewSourcePrimaryRepeatsTheCopy` and
`SourceKeepsTheSlotIfOnlyGossipReportsTheRecovery`.
