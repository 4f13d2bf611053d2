# Review of the tests that the changes to ticks, seals and mirrors touched

A reviewer who wrote none of those changes compared each test, harness and model that lost lines with its earlier version.
A test's limits, timing, workload and assertions may not be relaxed, and a replacement must be as strict.

## Restored

| Test | What was lost | Now |
|---|---|---|
| `StalledCommitsDelayReadsByAtMostOneTick` | Its limit applied only to a median, which hid [a regression](bugs/stalled-commit-delayed-two-ticks.md) | The original test, and one for the distribution over all phases |
| `ReadsAndCommitsOfATickShareOneSend` | It ignored the two highest samples, and so the cost of a pacing trial | The original bounds on all sends of one trial cycle |
| `PreparedTargetLearnsAbortThatSourceHasForgotten`, both `RemovedSourceTest`s | They ran only with frozen seals, which are no longer the default | Both kinds of seal |
| `test_cluster_restart_upgrades_agents_and_nodes_behind_proxies` | Its agents had so few cores that no upgrade led to several servers | Also with 12 cores, if the machine has them |
| `KeyOrderTest` | The assertions on `Predecessors::merge` | `PredecessorsTest` |
| `CommandTakesEffectInTheNextBatch` | Its three ticks began at the reply | They begin at the request again |

## As strict as before

- `BatchPacerTest` kept its limits. `CommitPacer` is deleted, and `WriteGathererTest` replaces the two tests of `TickGrid`'s deleted functions.
- `is_copy_finished_beside` also accepts `failover-granted`, which follows `failover-paused`. A failed or unfinished copy still fails.
- `ResumesWritesWhileTargetIsSilentAndFinishesLater`, `FrozenWritesWaitForFourConsecutiveCommits` and `ThrottledPipelineDoesNotOvertakeAWaiter` test the freeze itself,
  which continuous writes still cause. `UnfrozenSealTest` and `HandoffLatencyTest` cover the other path, and `UncommittedTransactionTest` runs both.
- `test_part_of_an_oversized_position_is_neither_served_nor_copied` still requires the refusal of an incomplete time, and now checks the restored values too.
- The mirror tests that waited for half of a position now wait for a timeout, because no half is visible. `test_promotion_of_a_partial_position` covers the remaining case.
  The warning about a copy of a standby is deleted with its test.
- `PrimariesOfAServerSendTheirHeartbeatsTogether` counts only heartbeats, and its terms now begin at different phases.
- Each of the 68 seeded bugs still matches its source exactly once. They were not built or run.

## What stays weaker

- **A second with a trial** has about 1,030 sends for 750 ticks, above the bound of 937. Over the cycle of 3.072 s the ratio is about 1.17.
- **The slowest read during a stall has no bound.** The relaxed test required less than three intervals of 16 samples. The new one requires that of 127 in 128, because one sample takes 12.6 ms
  with the fix. Its trace shows that no server held replies for a commit after 3.9 ms, but not what caused the rest.
  About 2% of all stalls exceed the original test's limit under either rule, so that test depends on its seed.
- **`handoff.pml`** keeps its earlier checks and bounds, but checks unfrozen seals with smaller ones, because of the limit of 3 GiB. One run of `-DUNFROZEN_SEALS` with the full bounds found no error
  in 49,669,815 states (6.3 GB, 98 s). The model's nine earlier seeded bugs were each detected with that option too. Neither is a regular check.
- **Most agent tests set `--servers 1`** or limit the cores. That is the layout which they had before, but it is no longer the default on a large host.
  `test_default_server_count_follows_the_cores` and the upgrade test above cover the default.
- **A third of the simulator's seeds** and of the randomized transfers have only frozen seals, and another third allows four unfrozen ones. So each path gets fewer seeds than the only one did.
