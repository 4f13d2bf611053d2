# Review of the tests and promises that 0.5.0 changed

A model that wrote none of the changes read each removed or changed line of the tests, harnesses, simulator and seeded bugs, from
0.4.0 to commit e7f36183, and the changes of the guide and the operating manual. No existing model or history checker changed. The
review ran only the tests that it edited. It did not run the seeded bugs, but each of their 68 patterns matches once.

## Tests

| Test | Verdict | Reason |
|---|---|---|
| `test_recovered_shard_reclaims_no_slot_that_...` | Weaker, restored | It ignored the exit status of two recoveries. It now accepts only success, or the refusal beside a stopped shard |
| `IdleNodeThatCannotExportDoesNotPinTheLog` | Weaker, restored | I/O errors had replaced its full directory. The original case is now `IdleNodeWithAFullDirectoryDoesNotPinTheLog` |
| `test_interrupted_promotion_is_refused_after_a_forced_recovery` | Weaker, partly restored | The repeated command again runs without `--source-fenced` too. The first one is still unplanned, and fails instead of being killed |
| `RestartedNodeWithAFastWallClockDropsNoMessageSilently`, `IsClosedAtALaterMessageOfAShardThatWasUnreachable` | **Weaker** | They required delivery, and now require a close. The product changed: no clock dates a message against a subscription |
| `test_restored_states_are_prefixes_under_faults` | Stricter, with **less coverage** | It forbids gaps and keeps 16 restores, but no longer restores beside a gap under load |
| `LevelReservesTheSpaceForACheckpoint` | **Weaker** | Removed with its function. `DiskBudgetTest` checks the behavior, but not the exact thresholds |
| `test_position_refused_with_oom_is_superseded_by_a_deletion` | **Weaker** limit | It lost `--timeout 2` with its expected-failure mark. That wall-clock bound is not restored, because it would depend on the load |
| `DecidersShareTheParticipantsFreeMemory` | Stricter, with **less coverage** | It now requires `OOM`, but its prepares ask for an allowance. Those of a 0.4.0 proxy do not |
| `WriteRunsBetweenLocalRequestsThatInterruptTheShardClock` | As strict, but **not at the default** | It sets the former `script-timeout-ms` of 100. At the new default its write succeeds, but its last wait times out |
| The simulator's check for broken transactions | Stricter | The check is new. It excuses every unknown decision of a decider beyond recovery epoch 0, not only those across the overflow |
| The simulator's acceptance of `OOM` | As strict | It applies only to the new feature `low-disk`, which no existing seed draws |
| Other recoveries beside a stopped shard; import files; the Redis 6.2 fence; containers; users | As strict | They expect a new refusal, status or role, and keep their assertions |
| Script time limits and caches; lost replies; causal cuts; backup gaps; merged stream replies; three seeded bugs | As strict | The setup follows the new limit or mechanism |
| Upgrades; stored formats; concurrent libraries; cross-shard faults; memory defaults; other former expected failures | Stricter | They have more cases or assertions |

## Promises

| Document | 0.4.0 | 0.5.0 |
|---|---|---|
| [Repair](../docs/operating/repair.md#a-lost-zone) | After a repair out of a lost zone, a shard tolerates the loss of any host | It stops while its member in the other zone is down. In return, the loss of a zone loses no write |
| [Scripts](../docs/guide/scripting.md#limits) | A script ends after 100 ms | It ends after 5 s, and stalls every shard of its server meanwhile |
| [Pub/sub](../docs/guide/pubsub.md#faults) | Subscribers are closed in six cases | There are eight, and the case of a late shard is wider. A confirmation can take 5 s |
| [Pub/sub](../docs/guide/pubsub.md#delivery) | A subscriber gets `sunsubscribe` when its slot leaves | node-redis is closed instead |
| [Tracking](../docs/guide/tracking.md#the-promise) | An invalidation follows the replies to all earlier requests | It follows those to earlier reads of its key. More cases invalidate all keys or unchanged ones, or close the client |
| [Replicas](../docs/guide/guarantees.md#guarantees) | A replica redirects a read in three cases | It also does so if its primary does not answer during a wait for a lock |
| [Full disks](../docs/guide/guarantees.md#full-disks) | About three times the data suffices | That must leave 64 MiB beside two copies, and a shared reserve needs one `marker-dir`. A write needs twice its size |
| [Containers](../docs/operating/containers.md#restarts) | A rolling update replaces one pod at a time | It is disabled, and the operator runs a loop |
| [Clients](../docs/guide/clients.md#tested-libraries) | RQ works unmodified | `Queue.empty()` and `Queue.delete()` get `CROSSSLOT`. The bug is old and open |
| [Backups](../docs/operating/backup.md#restoring) | Redis and Valkey load the files | Some releases abort on two lengths of stream values. The bug is old and open |
| [Import](../docs/operating/import.md#function-libraries) | An import copies libraries | With `--slots` or `--match`, an import of files replaces none, and a restore adds none |
| [Continuous backup](../docs/operating/continuous-backup.md), [standby](../docs/operating/standby.md#limits) | No condition on the version | The follower's source and a standby must have finished the upgrade. A mirror exits after `shard recreate` |
