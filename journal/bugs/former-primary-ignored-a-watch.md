# A former primary checked a watch against its lagging state

**Found by** an independent tester (a model): after a failover, an `EXEC` without keys succeeded although the new primary had changed the watched key.

**Cause.** A replica redirected only requests with keys.

**Fix.** Watches count as keys. After `READONLY`, a transaction with only watches first passes a read barrier.

**Cost.** One round trip to the primary for such a transaction.

**Test.** `TransactionTest.FormerPrimaryDoesNotCheckAWatchAgainstItsLaggingState`.
