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

**Not covered.** An emptied member that gets `CLUSTER RECOVER` copies the survivor's whole log.
[A later fix](handoff-without-approval.md) covers that. On real processes, `shard recover` refuses such a member, which has no map
(`test_recover_refuses_an_emptied_member`).

Another independent tester (a model) found two variants:

- A learner that had been cut off with the survivor gave the handoff back. A learner now truncates its own log at a forced probe, which is
  safe because no commit counts it (`LearnerContributesNoAbandonedHandoff`).
- A second voter returns with an old disk, so the logs are a quorum and nothing is truncated
  (`RecoveryBesideAnOldDiskCommitsNoAbandonedHandoff`). Those disks equal the ones after one lost disk, a lagging replica and
  a power loss, where the tail holds acknowledged writes that P1 and P7 protect. So no rule for truncation is right in both cases.
  The later fix covers it too.

**Tests.** `AbandonedHandoffTest.SoleSurvivorCommitsNoAbandonedHandoff` and `EmptiedMembersCopyNoAbandonedHandoff`.
