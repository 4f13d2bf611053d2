# `shard recover` reported a primary that had no quorum

**Found by** an independent tester (a model). On a primary that had just resumed beside two dead replicas, the command did nothing and
exited with status 0.

**Cause.** It believed the node's role, which lasts until the node notices the silence.

**Fix.** It first waits for a read, which needs a quorum round, or for the node to step down.

**Test.** `test_recover_is_not_misled_by_a_primary_that_was_paused`.
