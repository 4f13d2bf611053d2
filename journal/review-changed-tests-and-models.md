# Review of the tests, models and arguments that the later fixes changed

An independent reviewer (a model) read every test line that the commits from 19d825d through 179af65 changed or deleted, except the import CLI's.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `StopsWritesForOneRoundTripUnderContinuousWrites` | Four frozen steps instead of two | Weaker in this harness, whose commits take no time. `WritesWaitForFourConsecutiveCommits` checks the promise. The old bound is **restored** for format 2 |
| The transfer harness | It delivers the early sealed chunk, and reports log indexes | As strict. But the randomized test ceased to cover the handoff without an approval. **Restored** with two shards of format 2 |
| `..._that_it_has_never_heard_of` | Two shards instead of one | As strict together with `test_no_slot_migrates_to_a_shard_of_which_a_survivor_could_not_hear`, which has the old scenario |
| `EpochExceedsThoseOfSeventeenMissedRecoveries` | The same faults through a helper, and a check of the discard | Stricter |
| The abandoned handoffs | Each runs in formats 2 and 3 | Stricter. The open case of format 3 had no test: **added** |
| `test_recreate_finishes_with_the_nodes_of_a_fenced_substitute` | An expected failure was deleted | Accepted. It sent the fence itself. Its replacement runs the two commands of the README's row |
| `test_recreate_replaces_two_lost_shards_in_turn` | No assertion on "may still be running" | As strict: that delay was removed |
| The tests of `add-shard` | `get_shard_values` instead of `cluster check`, and longer timeouts | Stricter: it runs that check too. The short timeouts only ended expected failures |
| `TimeNeverGoesBackwardOnOneConnection`, and the cut-off replica's TTL | A cut-off replica may refuse | As strict on results. The refusal is a recorded cost, and the tolerance is still 100 ms |
| `test_checkout_after_a_missed_pause_has_no_effect` | Up to three runs, instead of a non-strict expected failure | Stricter, but it tolerates the open case. `WriteAfterAMissedPauseHasNoEffect` is deterministic |
| Secret rotation | It asserts that no link closes | As strict: a new test has the close for a peer without the new secret |
| `CopyOfALargeStringTakesNoMoreMemory` | Format 3, with a bound after each chunk | Stricter, but the earlier format was dropped. **Restored** |
| `test_removal_of_a_planned_shard_ends_the_wait_of_a_recovered_one` | It expects a refusal before `--skip-other-shards` | Stricter: the former removal was unsafe |
| [The simulator's](simulator-false-alarms.md) final state | It waits for the proxy's unanswered requests | Stricter: a request that stays unanswered fails the seed |
| Its final reads | Repeated after a change of primary | Weaker, since any number of changes passed. Now **limited** to one for each read |
| Its `single-fault` schedule | The next fault waits for healthy disks | Correct, but a disk that stayed unhealthy would have ended all faults unnoticed. A final check is **added** |
| Its operator | Restarts a [moved member without a log](bugs/moved-member-without-log.md) at its former address | Weaker: that wait now passes with an operator's step, although the product gained only a message. It needs two faults, and the manual had that limit. The step was later **limited** to the manual's conditions |
| `test_repeated_copy_of_a_shard_restarts_the_timeout` | Skips if no copy was repeated | As strict when it runs, but a slow machine checks nothing |
| `CommitLeavesAnExpiryBacklogToThePacedReclaimer`, and that for fields | They stage an expired field, since other commits no longer wait | As strict for keys, with `CommitDoesNotWaitForTheBacklog` |

Another reviewer (a model), who did not write it, read the existing import tests that e2c5be0 changed. Its other test changes are additions.

| Test | Change | Verdict |
|---|---|---|
| `test_logged_increment_is_unsupported_unless_the_deadline_is_set_later` | Two more keys, of which `extended` must be skipped and `shortened` imported | Stricter: the former keys have the same expectations, and the whole contents are still compared |
| `test_command_whose_changes_exceed_the_log_limit_is_followed`, `test_large_copy_of_a_snapshot_key_is_followed` | Five of six cases became strict expected failures | Weaker, but correct for [an undone fix](bugs/follow-fails-on-large-command.md): the bodies are unchanged, and the README has the row. Any assertion satisfies the mark, so a successful import with wrong contents would also count as the expected failure |

A third reviewer (a model), who wrote none of them, read the changes from 90abfe1 to b204d86 to the existing tests of `handoff_survey_test.cpp`,
`tests/unit/transfer/migration_test.cpp` and `test_cluster_creation.py`. Nothing had to be restored.

| Test | Change | Verdict |
|---|---|---|
| `PreparedSlotSurveyTest` | The fixture takes a format version | As strict: the default is still the latest |
| `LearnerContributesNoAbandonedHandoff` | Formats 2 and 3 | Stricter |
| `RecoveryBesideAnOldDiskCommitsNoAbandonedHandoff` | Both formats, and no longer an expected failure | Stricter |
| `StopsWritesForOneRoundTripUnderContinuousWrites` | Both formats, with an exact count for each state | As strict for format 2. Format 3 allows two more steps, but only in the state of the approval, whose commit is required |
| `test_add_shard_can_be_repeated_after_the_founder_has_lost_its_disk` | No longer an expected failure, a timeout of 20 s instead of 5, and a count of the shards | Stricter: the faults are the same, and `get_shard_values` runs the former check |
| `encode_varints` | Moved to the harness | As strict |

That reviewer also reverted two fixes. `MovedMemberTest.WithoutALogNamesTheStepThatRecoversIt` then failed at the missing advice.
`test_repeated_copy_of_a_shard_restarts_the_timeout` failed in three of three runs, and skipped none.

A fourth reviewer (a model), who wrote none of them, read all changes to existing tests from b204d86 through 9c49ba4. No data check was removed.
Run without their marks, the strict expected failures below and `second-restart` each failed for the stated reason.

| Test | Change | Verdict |
|---|---|---|
| `test_unreachable_replica_fails_a_snapshot_only_if_the_cluster_is_down` | Replaced by `..._unless_that_is_allowed`, which expects a refusal in the state `ok` too | Stricter. The success that it required could lose a promoted replica's write. The refusal in the state `fail`, the override and the value check remain |
| The imports' expected failures | Only `KnownIssueError` satisfies the mark | Stricter: a failed setup or wrong contents now fail the test. That of `test_failover_before_the_first_run_fails_it` took any value but the replica's, and is **narrowed** to the former primary's |
| `test_one_of_concurrent_replacing_runs_succeeds` | Each failed run must name the other run as its cause | Stricter. The mark was not strict before either |
| `test_promotion_of_a_chained_replica_before_the_first_run_fails_it`, `test_server_of_an_imported_snapshot_is_no_new_source` | No longer expected failures | Stricter |
| `second-restart` of `test_founding_resumes_after_its_unreached_members_restart` | Only an assertion satisfies the mark | Stricter |
| `..._added_during_the_upgrade` | It runs the `add-shard` of 0.2.0 | As strict: it still fails at the final read, and a new test has the present command's refusal. As before, a failed setup command would satisfy its mark too |
| `test_clients_see_the_zones_of_a_local_cluster` | It waits for the changed zones after a restart | As strict on values. It tolerates a delay, which is correct: the primary learns a member's zone from that member |
| The simulator's operator | It returns only a new node to its former address | Stricter: the conditions were only added to, and come from the machine's own record |
| The full-size `stalled_disk` scenario | [1,200 s instead of 300](test-setup-corrections.md) for the whole test, at either size | Accepted, although that limit is looser. It checks no promise, and the faults, load, audit and each wait's timeout are unchanged. Judged by reading, without a run |

A fifth reviewer (a model), who wrote none of them, read the changes to existing tests from 9c49ba4 through 5a25c8e.

| Test | Change | Verdict |
|---|---|---|
| `test_failover_before_the_first_run_fails_it` | The known effect is the former primary's value | Stricter: that value differs from the replica's, and any third one now fails the test |
| `SetSlotNodeAdoptsSlotWhosePreparedStateWasLost` | The target begins a recovery epoch | As strict: the assertions are unchanged, and the setup already claimed a forced recovery. `TargetAdoptsNoSlotThatItsRecoveredSourceHolds` has the refusal without one |
| Three cases of `MassFieldExpiryTest` | They became expected failures | Weaker, but correct for [an undone fix](bugs/stalled-field-subscriber-causes-oom.md): the workloads are unchanged, and the README has the row. They check only the subscriber's close, so a later fix must restore `expect_all_events` |
| The migration tests | They share a fixture | As strict: the steps and shard counts are the same |
| Two lists of scripts that may publish | One more script each | Stricter |

That reviewer also read the changes from b204d86 through 5a25c8e to the guarantees, and to the exceptions in `docs/operating/operations.md`.

| Change | Verdict |
|---|---|
| A primary's low bandwidth can stop writes for over 2 s | Weaker. It is a listed [open bug](bugs/slow-primary-link.md), with an expected failure and two measured attempts |
| `--follow` misses a promotion if the replicated server "no longer counts" the synchronization | As strict: it is the same listed open bug, and a counted partial synchronization is no longer exempt |
| A recovery can lose a migration that its source "approves before it hears of the recovery", instead of "has already completed" | Weaker: it includes a handoff after the recovery. That [remainder](bugs/handoff-to-recovered-target.md) was not listed. A row and an expected failure are **added** |
| A recovered shard refuses all slots until the target of a lost handoff answers | Weaker. It is a listed [open bug](bugs/lost-handoff-to-earlier-release.md) that loses no data. No fix was attempted |
| New refusals of `add-shard`, `shard recover` and `SETSLOT NODE`, and the wait for serving voters of 0.2.0 | Stricter on data, at a cost in availability |
| A lock ends with the restart of its node | Weaker in words, with unchanged behaviour. Its effect on `remove-shard` is a listed [open bug](bugs/restart-ends-removal-lock.md) |

It judged two attempts by reading, and repeated none of their measurements.

| Bug | Verdict |
|---|---|
| [A missed pause](bugs/pause-with-stopped-clocks.md) | A real attempt that failed. Its patch still applies. Two variants broke other tests, and the third leaves pauses under 1 s open. That one passed the tests that were run, and was rejected for its risk, without a run on real processes |
| [A lagging survivor](bugs/lagging-survivor.md) | A real attempt that failed. 1d2f48c added the pacing, and 93abb1d removed it after a tester had measured waits of 3.5 to 8.2 s without any failed member. The two alternatives named below are still untried |

## Arguments that no fix exists

| Bug | Verdict |
|---|---|
| [Recovering a discarded node](bugs/recovery-epoch-reused.md) | Sound, and the guarantees already excluded it. Its README row had been deleted without a fix, and is restored with an expected failure |
| [A lagging survivor](bugs/lagging-survivor.md) | Sound only for a sustained load above the replica's rate, and for the total wait. Pacing each connection could keep small writes fast, and a window that scales with the rate would cover heavy writers below 70 Mbit/s. Neither was tried |
| [A missed pause](bugs/pause-with-stopped-clocks.md) | Sound for rules of the successor alone. It names two full fixes, which were rejected for their cost without a measurement |

Each known issue has an expected failure that fails for its stated reason, and the reverse. Of the client libraries' row, ioredis and node-redis had none, and got theirs later.

## Models

No unseeded check has a counterexample.

- `handoff.pml` had the approval, but no property needed it. It now asserts that the target keeps its copy once any log has held the handoff.
  All chunks leave early, and format 2 is a check of its own. `BUG_ADOPTS_SEAL_OF_FORMER_PRIMARY` fails only with early chunks.
- `restart.pml` has the truncation after a missed pause. It is unsafe if a term may lie in between.

## The last changes

By an independent tester (a model).

| Change | Verdict |
|---|---|
| e5aac43: the simulated operator gives a moved learner the seed | As strict: no checker changed, and the step is the manual's |
| 0deaf93: `test_recover_refuses_an_old_disk_beside_a_survivor_with_a_handoff` waits for current maps | Narrower: it excludes a real window of key deletion, which is a known issue. The expected failure for an outdated map does not name the old disk |
| 3f704b8: an expected failure gets a complete partition | As strict: it fails at its intended assertion |

## The changes since 0.3.0

A reviewer (a model) who wrote none of the changes compared them with 26bb964. The first four longer timeouts below were set back, and each test then failed.

### Weaker without need, and restored

| Change | Finding | Action |
|---|---|---|
| Twelve deleted tests of a source's promoted replica, and a wider fault-model entry | Without Sentinel, `--follow` imported a former primary with status 0 and lost the new primary's writes. Even repeating a run that had just reported the failover did. 0.3.0 refused both | The comparison of synchronization counts is back for sources without Sentinel, with eight tests. Always requiring `--confirm-primary` needs no inference, but every first import would need a new flag |
| The simulator excused a subscriber that was closed at the end of a run with faults | 0.3.0 required the last message on every member and the proxy | Such a close is a violation |
| `check_seeded_bugs.py` | Two of 46 patterns matched twice, as in 0.3.0, and it still ignored the message of a fixed bug | Each pattern must match once, and no message is ignored |
| `SORT_RO` was exempt from the comparison of `COMMAND` | Only Valkey's `movablekeys` differs | Only that flag is exempt |

### Weaker, and kept

| Change | Reason |
|---|---|
| 40 MiB to a peer 200 ms away: 3 s to 10 s | A feed has one response in flight, so 15 of 40 messages arrive in 3 s. Nothing is lost, but distant subscribers have less throughput, and publishers wait for them |
| Delivery over an 80 ms link: 50 to 100 ms | The subscriber's node must first send a request |
| Delivery after a dropped response: 0.3 to 1.5 s | The old test injected the delayed message again. Now the reader's timeout must resend the request |
| Close after a removed shard has stopped: 2 to 6 s | The reader tries the members for 5 s. The assertions are the same |
| A new subscriber of a lagging replica is closed, where it got both messages | One of them may precede its subscription, and the promise allows the close |
| A lagging survivor commits within 30 s, where an expected failure asked for 1 s | The outage is not fixed, and is now a documented limit. It takes over 28 s, so the bound is tight |
| A repeated run forgets the replicas of an earlier one | It needs `--confirm-primary` instead, and misses a promotion if the former primary has restarted since |
| A resumed import skips slots whose keys were deleted | A deletion carries no intent. It warns of an empty slot, where 0.3.0 refused by a sample |
| No test shows that a pipeline of `PUBLISH` yields while it counts pattern subscribers | The counting moved from the proxy to the primary, whose code yields. The test was not moved |

### As strict as before

| Change | Reason |
|---|---|
| An overtaken message: 1 to 11 s | The order is now kept for 10 s, and the test still forces the overtaking and requires the close |
| `OperatorsRaceWithAutomaticRepairs` searches seeds | Seeds 1 to 4 still run, and any violation fails. Only the coverage condition takes more seeds |
| Migrations beside writers get 10 s | Both cases were expected failures, and must now finish. The passing case keeps 1.5 s. These tests imitate the node's throttling |
| A frozen slot's wait: 100 ms to 1 s | 0.3.0 waited 1 s in an automatic handoff, and the manual one is gone. The tolerance is still 100 ms |
| The differential tests | The exemptions cover only new commands, except for `RESTORE` with a TTL near the present, which depends on timing. `lag` may differ only if it equals the stream's length |
| 69c785a2 | The bound of 10 ms stays. It measures the proxy, and the disk outlier is not part of that |
| 3e96ee1f | Only tests lower `initial_format_version`. The simulated operator still names every voter |
| The other deleted import tests | They test deleted inference. Their successors require a refusal without `--resume` or `--restart` |
| The simulator's other checks | They gained gaps in plain messages, early messages and lost claims, and lost the exemptions for slow commands. A close before the end of an upgrade is documented |
| `handoff.pml` | Retention replaces the approval, and every log must keep the keys until the activation. Forced recovery is new |
| The other new fault-model entries | No server can detect a flag that overrides the fence, a discarded node, a stopped clock or a resent write. The deletion between an `unfence` and another import's fence is new, and needs both |

## Details as of 0.4.0: models of transactions, recovery and the log

`models/cross_shard.pml` checks cross-shard commit for two participants and two transactions, or one and three,
with shared locks, a failover, expiry, a handoff, backups and read-only transactions. `models/cross_shard_recovery.pml` recovers the decider or a
participant to any earlier state, and checks that each broken transaction is listed. Each of 19 seeded bugs has a counterexample.
Neither models two deciders or lock waits.

`models/handoff.pml` with `-DFORCED_RECOVERY` checks slot plans for two shards and one migration, with two
recoveries to any earlier state and two interrupted plans. No slot has two owners, and the last copy is lost only with its activation.
`tests/unit/placement/recovery_model.h` checks which copy the real planner selects, in every short history of three shards with
uncommitted entries, repeated migrations and recoveries from any earlier disk. Each of seven wrong orderings has a counterexample.

`models/common_log.pml` checks the truncation, export and marker of the common log, for one node with two
writes and two runs, under any crashes and reboots and one lost or restored directory. Its 1.4 million states have no error, and each of
eleven seeded bugs has a counterexample. It does not model replaced entries. `tests/unit/wal/common_log_crash_test.cpp` does: four nodes
write, move between servers and crash at random, with disk errors and power losses.

| Fuzz target | Input | Invariant |
|---|---|---|
| `common_log` | A batch with a valid digest | Each node starts, in its own or another server, and has the same entries after an export |
| `shared_log` | A file of 0.3.0, or records with a valid checksum | Partitions keep their size limit and yield only consecutive entries |
| `link_request`, `link_reply` | The frames of a proxy link, to a node or to a proxy with waiting requests | Neither crashes, and the node serves other clients |
| `link_request_chunk`, `link_reply_chunk` | The same inside the chunks of a shared connection | The same |

### Restored before 0.4.0

The author of these changes (a model) also wrote the fixes, so they await an independent review.

| Test | What it had tolerated | Change |
|---|---|---|
| `BurstOfLightWritersStopsWritesForAtMostTwoSeconds` | 3 s | A write is heavy from 16 KiB instead of 64, and heavy writers stop at half of a batch's capacity. The longest of 61 outages was 2.15 s with the first change alone, and is 0.31 s with both. A smaller window was not needed |
| `OnlyWritesThatOutrunTheCopyWait` | `ASK` after a freeze of 1 s | A throttled migration repeats its catch-up while that gets a quarter shorter. In 12 runs with shifted timers the last freeze took at most 0.23 s |
| `ReadsItsOwnWriteAfterAMigrationHasJoinedTwoSlots` | A script instead of `MSET`, which got no reply for 10 s | A part that waits 1 s for a silent node asks another shard for the map, and is retried if the keys have moved. Both requests are tested |
| Complete listings through a proxy | Missing holds of all registers but the first | A request for one shard adds `SUNION`, so that it is refused across shards, and all of its holds are required |
| `test_cross_shard_checkout.py` | No repetitions, and a seat on the cart's shard | The cases are back. A delayed duplicate of a declined checkout bought a seat, so the example now asserts the cart's selection |
| The agent's affinity | Any affinity for a while | Every thread but the event loop must have all cores at once, and the loop all or one |
| `SharedServerSeedsReplayExactlyAndShareTheirWork` | 100 shared commits and one tick, without faults | 3,000 and 1,500 with and without faults, and loads after power losses and empty logs |
| `LaggingSurvivorTest` | Undecodable messages, and outcomes that consumed random numbers | Outcomes pass by their prefix, and all else must decode. A seeded bug shows that the test can fail |
| The seeded bug `expiry-ignores-read-lock` | It was dropped | The workload pauses a proxy between prepare and decision, while a hold expires and a second proxy reads |

All 68 seeded bugs are detected. One pattern had come to match twice. The script now links one faulty object file into the existing build, which took
8 minutes on six shared cores with at most 200 seeds for each bug. Two bugs needed more, and now name their features: they fail at seeds 17 and 469.
