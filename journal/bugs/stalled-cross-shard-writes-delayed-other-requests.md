# Stalled cross-shard writes delayed other requests

**Found by** an independent tester (a model).

| Symptom | Cause | Fix | Test of `AttemptLimitTest` |
|---|---|---|---|
| Beside 3,000 `MSET`s that waited for `CLIENT PAUSE WRITE`, an `MGET` waited for the whole pause | Reads and writes shared a proxy's 2,048 parts of a shard | Each kind has its own limit and queue | `PausedWritesDelayNoRead` |
| 20,000 `MSET`s for a decider without a quorum failed after up to 32 s (now 9 s), mostly with `TXCONFLICT` | The participant refused them as conflicts, so they never learned of the outage | Its refusal names the decider once a prepare is overdue by `unavailable-timeout-ms`, and the proxy treats that as an outage | `QueuedAttemptsFailInTimeOnADeciderWithoutAQuorum` |

**Cost.** A proxy can have 4,096 parts running on a shard. A proxy of 0.4.0 still treats the new refusal as a conflict.
