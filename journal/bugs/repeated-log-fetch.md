# A recovery without a primary requested 1 MiB every 50 ms

**Found by** an independent tester (a model), by reading. On a slower link the duplicate replies queue without bound.

**Cause.** The request was repeated at each heartbeat interval, whether or not its reply was still arriving.

**Fix.** Its timeout doubles up to 5 s, and shrinks with each useful reply.

**Test.** `RecoveryTest.UnansweredFetchIsRepeatedWithBackoff`.
