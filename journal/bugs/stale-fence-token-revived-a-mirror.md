# A stale fence token let an old mirror delete newer writes

**Found by** an independent tester (a model).

**Symptom.** A standalone Valkey primary was down during `slotkv unfence`, rejoined, and became the primary again. The old mirror then deleted all newer keys.
Separately, `promote` exited with 0 while a restarting replica kept the fence, and that replica refused all writes after the next failover.

**Cause.** The token is in each server's configuration file. Only connected servers were unfenced, and the mirror trusted any primary with its token.

**Fix.** The directory records each fenced server with its run ID, and the primary with its replication ID. When the primary changes, the mirror asks the others.
One that has lost the token without a restart shows that the fence was lifted. Unless the new primary is the direct successor, all must confirm the token.
`promote` unfences the recorded servers, and fails for an unreachable replica.

**Cost.** After two failovers that the mirror did not observe, it needs all recorded servers, or a new `--dir`. A removed replica needs `--source-fenced --skip-refused`.

A direct successor needed [another fix](replica-that-missed-unfence.md).

**Tests.** `test_token_of_a_server_that_missed_unfence_is_not_trusted` and `test_promotion_fails_while_a_replica_keeps_the_fence`.
