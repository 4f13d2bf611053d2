# An event loop spun while an import commit waited for a prepare

**Found by** the simulator (seed 950,001,326 of 0b0aa3cf). The primary used a whole core until the transaction was decided.

**Cause.** `PublicationPreparer::is_ready` requested an immediate wakeup even for a job that needs no preparation.

**Fix.** It requests one only for a job that waits for its preparation to start.

**Test.** `PartLockTest.EventLoopSleepsWhileAnImportCommitWaitsForAPrepare`.
