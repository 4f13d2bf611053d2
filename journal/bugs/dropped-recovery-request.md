# A dropped recovery request leaves a shard without its quorum (open)

**Found by** an independent tester (a model). One member was dead, and `shard recover` reached a restarted voter just before the first message of its primary.
The command timed out, and the primary lost its quorum. A second `shard recover` succeeds. No data is lost. 0.2.0 does not have the bug.

**Cause.** `RaftNode::force_recovery` starts a recovery on a healthy voter. `LogRecovery` drops the request when a primary answers, and leaves an ordinary
recovery, which waits for every voter.

**Not fixed.** No fix was built. Keeping or resending the request would force a recovery beside a primary, which dropping it is meant to prevent.
Cancelling a recovery that only the request has started needs a new transition in `RaftNode`.

**Test.** `RecoveredShardTest.DroppedRecoveryRequestLeavesTheQuorumIntact` is expected to fail, and checks that a second request succeeds.
