# A recovery committed a handoff that had been rolled back

**Found by** an independent tester (a model). A primary was cut off with an uncommitted handoff. Its successor rolled the job back, and then
the other two disks were lost. `shard recover` deleted all keys of the slot.

**Cause.** A recovery commits the survivor's whole log, because any entry may have been acknowledged. A handoff is the one entry that
relies on another shard, and the target had dropped its copy.

**Fix.** Without a quorum of logs, the named node truncates its log before the first uncommitted handoff, and before any empty member
copies it. If the handoff had committed after all, it is now a lost one, which the survey restores. With fewer than three voters no other
primary can have committed without the survivor, so nothing is dropped.

Removing only the handoff would keep the later entries, but they depend on it: one of them ends its job.

**Cost.** Writes in and after that entry are lost, as if the survivor had stopped one commit notification earlier.

**Not covered.** If the command names an emptied member, that copies the survivor's whole log. The manual says to name the survivor.
`RecoveryOnAnEmptiedMemberCommitsNoAbandonedHandoff` is expected to fail. No fix was tried. The CLI could send the request to the member with the newest log.

**Tests.** `RecoveredShardTest.SoleSurvivorCommitsNoAbandonedHandoff` and `EmptiedMembersCopyNoAbandonedHandoff`.
