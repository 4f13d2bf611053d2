# The earlier, stricter checks on the code of 0.5.0, and a review before its release

By a model that wrote none of the changes. [The last review](review-tests-of-the-last-fixes.md) had judged several weakened checks only by their journal entries.
This one ran their earlier forms on dec8ff41. None showed a bug of the product.

## The simulator

With all earlier forms together, the 2,000 seeds from 61000000 passed. Most of the original failures had a rate of about 1 in 30,000, so that alone proves little.
Another 2,329 seeds from 61002000 had only the features behind those failures. The first three rows also passed 4,000 seeds from 61003000.

| Earlier form | Result | Verdict |
|---|---|---|
| A final read neither waits for a primary nor repeats | No failure | Restored, and **undone** as an error of the old check. In seed 42014119 a read came 0.4 ms into the handover of a slow primary, which loses nothing. The wait of 100 ms and the one repetition are back, unchanged |
| The next single fault does not wait for healthy disks | No failure | **Restored.** The same caution applies, because the two faults can then overlap |
| The clock tolerance drops an isolated primary's last delay | No failure | Kept. The old check demanded more than the guarantee: [110 ms against 198](bugs/slow-clock-extends-late-confirmation.md), and the primary still extrapolates in that way |
| No subscriber is closed without a fault | 6 of 29 seeds from 61002000 fail with `--only pubsub,cross-shard,proxy` | Kept: an error of the old check. All six pass with the present one. The four that were read have a backlog of 8 or 16 KiB and a snapshot, which the manual lists as a cause |
| The operator gives no `rejoin-seed` to a moved learner | 61002343 fails with `--only change-address,empty-disk,replace-node,cut-power,cut-all-power` | Kept: an error of the old operator, since the manual gives it to every moved node. The learner's own message names only `shard recover` |
| The operator names a learner that has restarted or joined another shard | No failure | Kept. It checks nothing more, and sends a command that the CLI never would |

Seed 620001734 passes, though it may draw other faults now. So do 400 seeds from 61000000 with only its features, power losses and wrong wall clocks.
With the two restored checks, CI's 500 seeds pass, and seed 33 detects the seeded bug `handoff-without-relay`.

## Tests

The real processes ran ten times at a load average of 120 to 180, and 18 times on two cores, three at a time.

| Earlier form | Result | Verdict |
|---|---|---|
| `evict-slow-hosts` beside twelve pauses of a primary | 2 of 28 runs got `MOVED` | Kept: an error of the old test, since that primary is slow |
| `evict-slow-hosts` beside a delay of 150 ms | 28 passed | Kept. It has failed under such a load before, 50 ms from the threshold, and the setting changes no assertion |
| Disk outliers in the proxy's bound of 10 ms | The fixed seed passes, but 24 of 500 seeds take 12 to 32 ms | Kept: the old test measured the disk. Without outliers all 500 pass |
| The audit after huge transactions under the reduced `max-output-memory` | One full-size run passed, in 92 s | Kept. The failure needed a run of 200 s, and the limit is raised after the last assertion on it |
| 300 s for the full-size `stalled_disk` | One run passed, in 269 s | Kept. That is no reliable margin, and each wait has its own timeout |
| One attempt of a checkout after a missed pause | 28 passed | Kept. The repetition excuses only an open bug, which has its own expected failure |
| No skip in the test of a repeated copy | 28 passed | Kept. It skipped in no run, and can skip only if the machine was too slow to reach the case |

## Tests against their reverted fixes

| Reverted | Failing tests |
|---|---|
| The minimum rate as part of a voter's rate; the gap of 2 s | Two and one of the four cases of `LagLimiterTest` |
| The end of a failed voter's limit | Two of `CatchUpTest` |
| Reading the CPU quota | Two of `CgroupTest` |
| The agent's use of that quota | **There was no test.** The new `test_default_server_count_follows_the_cpu_quota` gets three servers instead of one |
| A script's memory for all nodes of a server; its limit under a cgroup | One and three tests of the memory defaults |
| go-redis's deferred redirect; its failed watch | `GoRedisGetsTheRedirectOfAWatchWithItsNextCommand`, for each |
| The reply history's default; its capacity after a clear | One test each |
| A node's use of that default | **None of the 17 of `LostReplyTest`.** The new `NodeKeepsNoReplyBeyondItsHistoryLimit` fails |

The recount of 7048b429 is **stricter** than before: it is one transaction whenever its reply fits. With 20,000 long keys and a reply limit of 4 MiB it split and passed,
and failed once one of its patterns was omitted.

## Changed tests and promises since 7048b429

No model or seeded bug was run for this part.

| Test or promise | Verdict | Reason |
|---|---|---|
| `PermanentStallSuspendsTheVoter` | **Tightened** from 17 s to 3 s | The 17 s belonged to a fix that was undone |
| `StallOfSeveralSyncsSuspendsNoVoter` | Now an expected failure | Its fix broke the recovery from two faults. It has a README row |
| The simulator's expiry probe | Stricter | A replica no longer gets 25 ms |
| The clock tolerance across an election | **Weaker**, accepted | The old check was wrong. A fault now outlasts a time without a serving primary only if a delay follows, which the guarantee permits |
| The seeded bug `read-index-without-quorum` | Stricter | One named test must detect it |
| `restart.pml` | As strict | The new rule is behind a switch, with a passing and a failing check |
| A flush beside a dead shard | Stricter | It deletes nothing. The partial flush keeps its assertions, at a later fault |
| `ConcurrentListingsCollectOneAtATime` | As strict | A pause replaces the held link, and the assertions remain |
| The library changes of a paused proxy; the count of loads | Stricter | Six cases without an expected failure, and 30 calls instead of 90 |
| `HashSeedTest` | As strict | The seed is now the cluster's on purpose. One guessed seed therefore affects all shards |
| Former expected failures of imports, mirrors, scans and flushes | As strict | They are ordinary tests now, or show the remaining variant |
| [A proxy's listings and flushes](../docs/guide/transactions.md#listings-and-flushes) | Stronger, at a **cost** | They pause cross-shard transactions, beside queued `KEYS` for up to half of the time |
| [Faults only delay messages](../docs/guide/pubsub.md#faults) | **Weaker** | Two more causes of a close replace a silent gap and a wrong order |
| [go-redis's `Watch`](../docs/guide/clients.md#go-redis) | **Weaker** availability | It replaces a false success. The journal has the measurement, and rejects two alternatives by reading |
| [Replies that a proxy recovers](../docs/guide/proxy.md#failures); `maxclients` with TLS | **Weaker** under a cgroup | The kernel killed the servers before |
| [`promote` beside a successor](../docs/operating/standby.md#promoting) | Stronger than at 7048b429 | e75483a6 gave up one detection to remove a false refusal: a successor that got its data elsewhere. The README lists it |
| A change of libraries takes 20 ms | A **cost** | It fixes a lost update |

## Known issues

Each expected failure has a README row. Two had none: the repeated writes of `redis.asyncio` and go-redis. Seven more open bugs were only in the journal or the manual, and
have rows now, without tests: a resent transaction without the guard, a deposed source that no Sentinel reaches, two faults under a primary of 0.4.0, and four open rows of the
[verdicts on limits](limit-verdicts.md). Those verdicts and four outdated notes were updated. About 60 notes from before 0.4.0 still have remarks on open cases, mostly of replaced designs.
They were not checked again.
