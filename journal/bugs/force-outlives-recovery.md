# A forced recovery extended to a later process

**Found by** the simulator. The named node was slow, and the other two had already recovered and committed writes. One of them
restarted with an old disk, got a forced probe, and continued without the other, which was paused.

**Cause.** The named node sent forced probes to any process of a member until its own recovery ended.

**Fix.** Only the process that first answers after the operator's command gets them.

**Cost.** If a member restarts during `shard recover`, the command may have to be repeated.

**Test.** `RecoveryTest.ForcedRecoveryDoesNotExtendToALaterProcess`.
