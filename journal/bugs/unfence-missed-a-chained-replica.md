# `unfence` left a chained replica fenced

**Found by** an independent tester (a model). It was a regression of [the fix for `unfence`](replica-that-missed-unfence.md).

**Symptom.** With a round trip of 20 ms to a chained replica, `unfence` exited with 0 and left it fenced, in 6 of 6 runs.

**Cause.** The primary's new replication ID makes each replica disconnect its own replicas. The traversal read a replica's list after that.

**Fix.** `unfence` first traversed the standalone servers before it changed any. It now changes no replication ID, so that order is gone too.

**Cost.** None.

**Test.** `test_unfence_reaches_a_chained_replica_that_does_not_reconnect`.
