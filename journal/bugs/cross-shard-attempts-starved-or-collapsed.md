# Cross-shard attempts starved each other, or collapsed under load

**Found by** independent testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A proxy with a slow clock starved the others' transactions | Priority came from the proxy's wall clock | `PriorityClock` follows the median of the times in the votes | `WrongClockOfAProxyGivesItsTransactionsNoPriority` |
| Of a burst of conflict-free `MSET`s, 86% failed. A full link made a healthy shard `CLUSTERDOWN` for other clients | Only each connection's parts were limited, so all prepares started, timed out and retried | `AttemptScheduler` limits the parts on each shard | `BurstWaitsInTheProxyAndEveryClientGetsTurns` |
| Checkouts that each increment three of several popular counters reached 700/s | Equally hot keys ranked by their hash, so the checkouts had different deciders and could share no lock | They rank by their shard's ID | `CheckoutsOnEquallyPopularCountersShareTheirLocks` |
| Three bulk `MSETEX`s blocked a server for 11 s | The decider searched all later outcomes for each copied key | It passes over each outcome once | `DecisionFindsTheLatestValuesOfManySharedKeys` |
| A dead participant stopped its decider's other transactions | All peers shared one limit of 64 MiB | Beyond it, only a peer with 1 MiB pending waits | `PendingBytesOfOnePeerStopNoTransactionOfAnother` |
| Each request took 5 s on a participant that was known to be down | A part's refusal neither read nor set that state | It does both | `RequestFailsAtOnceOnAParticipantThatIsKnownToBeDown` |
| A cross-shard pop ignored its timeouts | The time for which a node held a probe did not count | It counts from the first refusal on | `CrossShardPopEndsAtTheRetryTimeout` |
| A script never committed while other fields of a copied hash expired | A copy is valid only until the next deadline of any field | After two such refusals, the hash's shard decides | `ScriptCommitsWhileOtherFieldsOfACopiedHashExpire` |

**Cost.** One proxy completes at most 2,048 parts for each commit of a shard. A request whose decider has moved runs alone in its pipeline.
While proxies of 0.4.0 serve beside newer ones, they can select different deciders for two equally hot counters, and then conflict.

[Counters of unequal popularity, and reads of them,](varying-counters-have-different-deciders.md) needed another fix.
