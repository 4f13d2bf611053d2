# SETSLOT NODE served a slot empty while its recovered source had the keys

**Found by** an independent tester (a model), on real processes. A source committed and gossiped a handoff, and was recovered without it.
It then aborted the target's prepared job. A `SETSLOT NODE` that was waiting on the target answered `OK` and served the slot empty.
The source took that for an activation, and deleted the only copy.

**Cause.** The command repairs a recovered target if the map assigns it a slot for which it has no job. A source's recovery leaves the
same state, until the source has revoked its lost handoff.

**Fix.** A command that has waited never repairs. Any other does so only if the slot's source was removed, or if the target has had a
forced recovery and no recovered source has aborted a prepared copy of the slot in the current term.

**Still open.** That abort is only in the primary's memory, because a record of it would change the disk format. So a target that has
ever been recovered, and fails over between the abort and the revocation, still accepts a new `SETSLOT NODE`. Its history does not
help: a recovered target that needs the repair can list an abort with the same reason.

**Tests.** `ManualRecoveryTest.TargetAdoptsNoSlotThatItsRecoveredSourceHolds` and `EarlierRecoveryOfTheTargetAllowsNoAdoption`.
`NewPrimaryOfARecoveredTargetAllowsNoAdoption` is expected to fail.
