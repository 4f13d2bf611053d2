# A redirected second `WATCH` did not fail the transaction on a node

**Found by** an independent tester (a model). 0.4.0 has it too.

**Symptom.** A pipeline of `WATCH a`, `WATCH b` and a transaction committed although the second `WATCH` had got `MOVED`. The client saw that error
only together with the result.

**Cause.** The guard tested only for a refusal during the execution, and not for one at the admission.

**Fix.** On a direct connection, any refused `WATCH` behind an accepted one makes `EXEC` return null. A proxy resends its refused pieces, and fails
the watch itself. A refused first `WATCH` still leaves no state, because a cluster client does not send `UNWATCH` after a redirect.

**Cost.** A client that ignores the error repeats its transaction once.

**Test.** `TransactionTest.RedirectedSecondWatchFailsTheTransaction`.
