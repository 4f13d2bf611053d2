# No test detected a read index without a quorum

**Found by** a run of all seeded bugs: `read-index-without-quorum` passed all tests of the replication. The product was correct.

**Cause.** `DeposedPrimaryGivesALearnerNoReadIndex` asked only after the other members had elected a primary. By then the old primary's
clock was unconfirmed, which also withholds a read index, so the test did not depend on the quorum check.

**Fix.** The test also asks immediately after the partition. It fails with the seeded bug. Its other assertions are unchanged.
