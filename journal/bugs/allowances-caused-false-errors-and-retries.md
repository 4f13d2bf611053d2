# Allowances caused false errors and quadratic retries

**Found by** an independent tester (a model), in the fix of [the owner's rules](copied-keys-skipped-their-owners-rules.md). None needs a fault.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With 8 MB free, 48% of scripts that add no data got `OOM`, and 38% of another client's overwrites | The budget counted allowances as data | It excludes them. A write that needs their memory waits, and so does a prepare once they take half of the free memory | `OwnerRulesTest.AllowancesCauseNoOutOfMemoryError` |
| 1,000 pipelined `RENAME`s of 8 KB made 370,000 retries (now 700) | A refusal repeats all later decisions, but only the refused request learned an allowance | The later requests of the pipeline adopt it | `AttemptLimitTest.PipelineLearnsOneAllowanceForAllItsCopies` |
| After a `WATCH`, a pipelined `COPY` got `TRYAGAIN`, and the `DEL` of its source ran | A node keeps a circuit with watches open after a refusal | The proxy runs such a request alone | `AttemptLimitTest.NoRequestOvertakesAnAllowanceRetryBesideAWatch` |
| A pipelined `MSET` got `TRYAGAIN` every 5 s from a decider of 0.4.0 | Its refusal of the new header leaves the circuit open too | No request follows a link's first decision with that header, for up to 250 ms | `AttemptLimitTest.NoRequestFollowsTheFirstDecisionOfALink` |
| Scripts that wrote 11 KB values left a slow replica so far behind that another's death stopped writes for 13 s (now 0.8 s) | The participant meters circuits, which see neither the client nor the outcome | The proxy meters the client, and asks for an allowance of 16 KiB for a heavy one | `OwnerRulesTest.HeavyWriterOfSmallValuesWaitsForABackloggedCopier` |
| With 45 ms syncs, checkouts with relative deadlines lost 40% of their rate | All running requests were repeated when the tolerance ended each second | Single probes renew it before its end | `PartTolerancesTest.OnlyProbesAreRepeatedWhileATimeSpreadLasts` |

**Cost.** A nearly full shard runs fewer prepares with exports at once. Small copies reserve the allowance of a large one that precedes them in a
pipeline. A connection with a watch on the decider's shard runs its cross-shard writes one at a time. The proxy does not see the size of a copy of
under 4 KiB that is made from the decider's keys, so its meter misses those bytes.

**Changed test.** In `PartMemoryTest.DecidersShareTheParticipantsFreeMemory`, the second prepare now waits for the first allowance, and gets its
`OOM` once that memory is in use.
