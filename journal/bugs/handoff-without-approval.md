# One log entry both decided a handoff and deleted its keys

**Found by** an independent tester (a model), as the variants that [truncation](recovery-commits-abandoned-handoff.md) missed. A recovery
beside an old disk, or on an emptied member, committed a handoff that had been rolled back. All keys of the slot were lost.

**Cause.** The deletion was in a log before the decision was committed, and a forced recovery may commit any entry.

**Fix.** The source first commits an approval, which deletes nothing and which no primary can roll back. Only then does it log the handoff.
An approval from an earlier recovery epoch may be an abandoned one, so it restarts the copy. So does `SETSLOT NODE` for a slot
that was prepared in an earlier epoch: a survivor that had missed `SETSLOT STABLE` deleted its keys too.

That would be a fifth commit while writes wait. But the approval also covers the freeze, so the sealed chunk no longer waits for that
commit, and the target prepares meanwhile. `models/handoff.pml` has both changes, though no forced recovery.

| Not built | Why |
|---|---|
| Keeping the keys until the target confirms | It needs a new effect in every stream and budget. The recovered shard would still publish the abandoned assignment, whose epoch a later migration to a third shard can equal. A target of 0.2.0 cannot say whether it activated |
| Asking the target during the recovery | Two shards that need a recovery would wait for each other |
| Truncating on every path | A quorum's tail holds acknowledged writes |

**Cost.** One more entry for each handoff. The chunks that are unacknowledged at the seal are sent twice. Format 3 has a new state and record.

**Open.** A shard of format 1 or 2 has no approval, and a forced recovery can revoke one while an absent member holds the handoff. A
further entry would only move that window. Truncation covers both for a sole survivor. It now also applies beside an old disk, if the map
has a term that proves that disk old. That leaves a recovery on another member than the survivor, and a survivor without a current map
(`RecoveryOnAnEmptiedMemberCommitsNoAbandonedHandoff` in format 2, expected to fail). Left to try: a forced probe that makes voters
truncate, and keeping an approval if the survey finds the target prepared for the same attempt.
`shard recover` [now refuses](recover-on-old-disk-commits-handoff.md) most recoveries on another member.

**Tests.** `AbandonedHandoffTest`, `SecondLogRecoveryTest`, `OldDiskRevivesNoHandoffThatAMissedRecoveryRolledBack`,
`KeepsKeysUntilTheApprovalCommits`, `NewPrimaryCannotRollBackAHandoffThatItsPredecessorHasLogged` and `WritesWaitForFourConsecutiveCommits`.
