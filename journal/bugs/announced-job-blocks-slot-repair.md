# An announced job blocks the repair of a lost slot (open)

**Found by** an independent tester (a model). A target was recovered on a member that had only `SETSLOT IMPORTING`, after the source's handoff.
The slot got `CLUSTERDOWN`, and `SETSLOT NODE` was refused until `SETSLOT STABLE` had ended the job.

**Cause.** The target ignores a handoff notice unless its job is prepared, and an announced job has no timeout.

**Open.** No fix was attempted, for lack of time. The notice could abort an announced job.

**Test.** `ManualRecoveryTest.TargetWithAnAnnouncedJobAdoptsALostSlot` is expected to fail.
