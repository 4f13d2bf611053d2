# A new member said that it was replaced

**Found by** the simulator, and reproduced on real processes. Power was lost within two seconds of a replacement. The new member told
the operator to empty its data directory, and `shard recover` refused it, although it could have the only copy.

**Cause.** The stored map was older than the replacement, and a record without the node passed for its removal if it had the log's term.

**Fix.** The primary stores the map as soon as a membership commits, so a member's log lists it before it becomes a voter.

The first fix counted such a record only if the process had seen an earlier one that listed the node. An independent tester (a model)
then ran `shard recover` on a node that had joined and been replaced within one term, and lost every later write
(`ShardTest.NodeThatWasReplacedSoonAfterJoiningRefusesARecovery`).

**A learner (seed 41004465).** A learner installed a snapshot, and all members rebooted before the map that listed it had committed. It reported that it was
replaced and refused `CLUSTER RECOVER`, although it had the newest log. A record from a node's own log now never counts as its removal while its
membership lists it. That rule existed, but only for voters of format 2. It costs nothing (`ShardTest.LearnerDoesNotTakeAnOlderRecordForItsRemoval`).

**Tests.** `ShardTest.NewMemberDoesNotTakeAnOlderRecordForItsRemoval`, `test_recover_accepts_a_member_that_has_just_joined`.
