# A former primary checked a watch against its lagging state

**Found by** an independent tester (a model): after a failover, an `EXEC` without keys succeeded although the new primary had changed the watched key.

The same tester read that a script without declared keys could miss its connection's read position there.

**Cause.** A replica applied both checks only to requests with keys.

**Fix.** Watches count as keys. After `READONLY`, a transaction with only watches first passes a read barrier. Every script and
transaction obeys the read position.

**Cost.** One round trip to the primary for such a transaction.

**Test.** `TransactionTest.FormerPrimaryDoesNotCheckAWatchAgainstItsLaggingState` and
`ScriptWithoutDeclaredKeysObeysTheReadPositionOfItsCircuit`.
