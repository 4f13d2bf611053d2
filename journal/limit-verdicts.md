# Verdicts on the documented limits of 0.4.0

The manual and journal of 0.4.0 listed limits that had no bug report, no proof and no design decision behind them. A developer (a model) compared each with
today's code, manual and journal. The rows include the later fixes. **A fix in an open row is untried, unless the row names an attempt.**

The figures are from real processes on a loaded machine, and the new expected failures are in `tests/integration/test_documented_limits.py`. Of the named tests of
fixes, the Python ones were run again. The C++ ones were not.

## Losses

| Limit | Verdict | Evidence, proof or fix |
|---|---|---|
| A resumed import mixes instants of the source | Fixed | [It is refused](bugs/resume-misses-renamed-key.md) without `--allow-incomplete`: `test_resumed_import_refuses_to_miss_a_renamed_key` |
| A cut-off original counts as an old disk after its copy has succeeded it during a suspension | Impossible | While a reboot beside a lost witness must resume ([model and proof](bugs/copy-during-suspension.md)). `OldDiskLosesNoWriteBesideTheOriginalOfACopy` is an expected failure |
| A recovery that loses entries keeps part of a transaction | Impossible | The lost part is on no disk. Clients may have read the surviving part and written on top of it, so undoing it discards acknowledged writes of a healthy shard |
| The list of broken transactions can have only counts or slots | **Open** | Fix: let each part record key names of the other parts, at the cost of log bytes (`src/transaction/broken_transactions.cpp`) |
| With old disks on a whole quorum, a plan prefers a later ownership's copy | Impossible | The reverted quorum cannot tell its state from a power loss, so it acknowledges writes to a slot that it had handed off. Both copies then have acknowledged writes that the other lacks, and [no order is right](copy-order.md#what-failed) |
| A failover or a follower's restart leaves a gap in a continuous backup | Fixed | [Streams continue](bugs/failover-leaves-backup-gap.md): `test_stream_continues_on_a_new_primary`, `test_restarted_follower_records_the_writes_that_it_has_missed`. A gap remains beyond `repl-backlog-size` and after a later checkpoint's load. Fix for that: read the log's files (`src/node/backup_streams.cpp`) |
| Subscribers can miss messages during an upgrade from 0.3.0 | Impossible | For a subscriber of a process of 0.3.0. That release neither logs nor numbers messages, so it cannot detect or fetch one that it has dropped. The order during an upgrade from 0.4.0 is a known issue |

## Wrong answers

| Limit | Verdict | Evidence, proof or fix |
|---|---|---|
| A proxy's `KEYS`, `DBSIZE`, `SCAN` and `FLUSHALL` are not atomic | Fixed | [For cross-shard transactions](bugs/proxy-flush-splits-transactions.md). Beside `RENAME`s of the only key, 850 of 1,193 `KEYS` returned none or two, and 829 `DBSIZE`s were wrong. 78 of 100 flushes left half of a concurrent `MSET` (`test_proxied_flush_keeps_no_part_of_a_transaction`, `test_proxied_listing_shows_no_part_of_a_transaction`). A `SCAN` of several calls has no instant in any store without snapshots |
| Separate replica reads see half of a cross-shard transaction | Not promised | The growing prefix is that of one shard, and the manual excludes this case. Two ordered writes on different shards can be seen out of order too, and only a barrier at each change of shard would prevent that. Untried, for transactions only, for one connection through a proxy: a reply carries the positions of the other parts, and the next read of those shards waits for them (`src/proxy/request_pipeline_order.cpp`, `src/execution/executor_proxy.cpp`) |
| A write after a pause with stopped clocks takes effect at the earlier time if the primary fails | Failed attempt | [`drop-late-entries.patch`](bugs/pause-with-stopped-clocks.md) starves writes or misses short pauses. A round trip before every write would fix it, and was not built. `WriteAfterAMissedPauseHasNoEffectIfThePrimaryDies` is an expected failure |
| A replica returns an expired key after a forward correction | Fixed | [Its bound includes the correction](bugs/replica-misses-forward-correction.md): `ForwardStepExpiryTest` |
| One wrong clock shifts expiry by 100 ms, or 450 ms more | Failed attempt | [`shorter-missed-pause.patch`](bugs/wrong-clock-shifts-expiry.md) leaves 222 ms. A full fix needs a round trip before every write with a relative lifetime. `SmallClockJumpExpiresNoHoldEarly` and `StoppedClocksKeepNoHoldAlive` are expected failures |
| A restore or promotion has the later of two close writes without the earlier | Impossible | While the follower delays no write. Shifting one shard's events by less than the one-way delay, and its links' delays to match, changes no observation but reverses the order ([proof](bugs/restore-order-depends-on-clocks.md)). That note also has the part after a new primary's restart, which is **open** after [a failed attempt](../experiments/commit-times-after-restart.patch): it needs commit times in the log |
| A standby's readers see part of a transaction | Fixed | On slotkv: `test_readers_and_backups_get_whole_transactions_under_load`. On a standalone Redis target [up to 32 MiB](bugs/redis-reader-saw-half-a-transaction.md). A Redis cluster is a known issue, with a proof |
| A scan across a change of the cluster secret | Fixed | [A member defers a cursor of another seed](bugs/scan-hangs-after-secret-rotation.md): `test_iterations_alternate_between_members_after_a_secret_rotation` |
| `backup-status` lists unserved slots as restorable, and one `FLUSHALL` twice | Fixed | `test_reserved_slots_are_never_restored_as_empty`, `test_each_flush_of_a_proxy_is_one_event_beside_migrations`. A direct client's flushes of several primaries have no common ID, and equal those of several clients, so they cannot be joined exactly |
| Of several files with one key, the last wins | Fixed | [They are refused](bugs/stale-file-overrides-newer-one.md) without `--allow-incomplete`: `test_older_file_of_a_replica_is_refused_after_a_restart` |
| `--restart` revives deleted keys | Impossible | The flag exists to import again after a deletion. An operator's `DEL` equals a client's, so no rule restores the one and not the other |

## Outages and security

| Limit | Verdict | Evidence, proof or fix |
|---|---|---|
| Two simulator seeds stop writes for 3.0 and 2.0 s | Fixed; impossible | 981015402 is [fixed](bugs/replacement-drops-suspension.md) (`ReplacementBesideDeadVoterTest`). In 981018922 the survivor was 400 entries behind, by another developer's diagnosis. That is the known issue of a [lagging survivor](bugs/lagging-survivor.md): no entry is durable without its predecessors, so a write waits for them. Both seeds pass now, but today's build may draw other faults from them |
| Writes wait for a replica's snapshot after the primary's death | Failed attempt | [A faster snapshot](snapshot-speed.md) missed the target, and [the wait is unavoidable](bugs/lagging-survivor.md) while a write must survive one more loss. Left to shorten it: send only the keys that differ (`src/replication/snapshot_sender.cpp`) |
| A slow command delays every shard of its server | Failed attempt | [`slow-request-deferral.patch`](slow-request-fairness.md) and [a stricter debt rule](caveat-review.md) gained nothing. Left: a time budget at admission (`src/node/work_scheduler.cpp`) |
| An unavailable shard blocks a pipelined proxy connection | Impossible | RESP replies have no IDs, so none can pass an earlier one. The proxy can only fail the earlier request, which it does after `--retry-timeout-ms`, and at once for later ones |
| Cluster clients without timeouts wait indefinitely for a stopped machine | Impossible | The client waits on a socket whose peer sends nothing, and no other node can write to that socket. The client guide has the settings |
| Nothing restarts the servers of a failed agent | Fixed | With the package: its unit restarts the agent after 1 s, which adopts them (`test_new_agent_adopts_and_supervises_the_running_nodes`). The manual omitted that |
| Load or faults close subscribers | Impossible | In general: a subscriber that reads more slowly than messages arrive needs unbounded memory, a gap, a stopped publisher or a close. Closes without such a backlog are **open**. Fix for a checkpoint's load: keep the history in it (`src/pubsub/feed_producer.cpp`) |
| Unauthenticated connections block new ones | Fixed | [For other addresses](bugs/unauthenticated-clients-block-others.md). Connections of one address cannot be told apart before they authenticate |
| Connections outlive a removed password or certificate | **Open** | [Fixed for a proxy's passwords](bugs/proxy-keeps-removed-password.md). Fix on nodes: compare each session's credential at a reload, not its user's name, and verify its certificate again (`src/node/shard_replica.cpp`, `src/config/users.cpp`) |
| No key rules for roles, no encrypted files, optional TLS, static OpenSSL, a ticket key that changes only at a reload | **Open** | The first three are missing features. Fixes for the others: link OpenSSL dynamically, and replace the ticket key by a timer |

## Targets and memory

| Limit | Verdict | Evidence, proof or fix |
|---|---|---|
| The p99 at 120 shards, the CPU targets and the scale-out | Failed attempt | [Improved, and still missed](where-the-time-goes.md). That entry lists what is left to build |
| The mirror lags 0.5 to 1.1 s at a tenth of the load | **Open** | Measure the full rate. Fix: send effects instead of whole values (`tools/cli/mirror/change_encoder.cpp`) |
| Buffers outside `maxmemory` can take about 2 GiB | **Open** | Most now [follow a cgroup's limit](bugs/limits-of-one-node-do-not-add-up.md), as do [kept replies](bugs/reply-history-exceeds-cgroup.md), [TLS](bugs/tls-handshakes-exceed-cgroup.md) and [a restart](bugs/restart-exceeds-cgroup.md). Fix: do so for the 256 MiB of one write, which is a known issue. A full shard must answer `OOM`, because an eviction would lose a write |

## Observations and untested areas

| Limit | Verdict | Evidence, proof or fix |
|---|---|---|
| A run with three old disks lost 70 writes | **Open** | Outside the fault model, and [not reproduced](copy-order.md#the-simulation). To do: repeat it, and count the keys of each copy before the plan |
| A `partial_transaction` and a truncated violation on separate machines | **Open** | Their records are lost, so neither can be decided. The suspected errors of [the checker](separate-machines.md) and [the generator](tail-at-120-shards.md) are fixed. To do: fetch the history of every such run |
| `make faults` had not run on the last commit | **Open** | A later run had 156 passes and one failure, a recount over the reply limit. `tests/faults/checked_load.py` now limits that listing. [A peak of `ZUNIONSTORE`](bugs/repeated-union-exceeds-expected-peak.md) fails about 1 in 20 runs. To do: run it on the final commit |
| A restart took 108 s, and two runs of hot-slot spreading moved nothing | **Open** | To do: time the load of 18 GiB on a disk of 125 MiB/s, and count steal time as load (`src/node/loop_load_meter.cpp`) |
| The mirror's untested cases | Fixed; **open** | A Redis cluster's failover and a forced recovery have tests (`test_mirror_follows_the_cluster_replica_of_a_dead_primary`, `test_standby_is_copied_again_after_a_forced_recovery`). To add: a promotion between a handoff and its activation, an added source shard, and a value over 64 MiB |
| No test on real processes drops unsynced writes or tears blocks | Fixed | `test_history_under_power_losses_has_no_violation`. It can fail: see `test_checkers_report_the_loss_of_synced_data`, and with `--durability replicated` it reported lost writes. The flag files and the agent's files lose nothing in it |
| Runs that were never made | **Open** | The opening minute has run on separate machines, and collapsed. Still not run: over 120 machines, a power loss with the whole import, Docker, Kubernetes and Grafana |
| The simulator omits `shard recreate`, the peer transport and data races | **Open** | Fix: add a recreation to `tests/simulation`, two deciders to the cross-shard model, and a ThreadSanitizer build. A model now covers the waits of reads for locks. The seeded witness bug was not checked again |
| The soak omits TLS, membership changes, backups and large values | **Open** | Fix: add them to the rounds in `tests/soak` |
| Tests skip without an optional program or facility | **Open** | A missing program fails with `CI=true`. Fix: treat the other skips alike (`tests/harness/programs.py`) |

## Contradictions in the manual

| Limit | Verdict | Evidence, proof or fix |
|---|---|---|
| A planned promotion loses no write, yet could | Fixed | `test_planned_switch_detects_a_standby_source_without_its_mirror`, `test_read_only_cluster_refuses_function_changes` |
| A proxied write gets its real reply, yet pops and replies over 4 KiB did not | Fixed; **open** | `LostReplyTest.BlockingPopGetsItsElement`, `LargeRepliesAreRecovered`. A bounded history must forget, but a checkpoint's load need not. Fix: store the reply history in checkpoints and snapshots |
| A server never runs two nodes of one shard, yet does until the agent moves one | **Open** | `cluster check` fails meanwhile. Stopping the second member was [rejected by reasoning](shared-servers.md#moves). Fix: a node refuses to join a shard that its server has, and the agent moves it first (`src/node/spare_node.cpp`, `src/supervisor/server_planner.cpp`) |
| `read-only yes` permitted library changes | Fixed | `test_read_only_cluster_refuses_function_changes` |
| Concurrent deciders exceeded `maxmemory` | Fixed | `PartMemoryTest.DecidersShareTheParticipantsFreeMemory` |
| An acknowledged load or flush holds for the whole cluster, yet has exceptions | Fixed; impossible; **open** | The flush is fixed (`FlushOnANodeRemovesOnlyTheEarlierScriptsOfAProxy`). A shard that missed a load now fetches the script. While it is cut off it must answer `NOSCRIPT` ([proof](bugs/missed-script-load.md), `test_loaded_script_runs_on_a_shard_that_was_cut_off`). Left to fix: refuse loads beyond 4 MiB (`src/commands/scripts/script_catalog.cpp`) |
| The same command finishes interrupted work, yet three need more | Failed attempt; **open** | [An import that resumes without the flag loses keys](import-records.md#resuming-without-the-flag), so the manual now names it. Fix: register the freed node as a spare (`tools/cli/subcommands/fix_placement.cpp`). `promote` must refuse a target that may have lost writes |
| A proxy's `SCAN` covers each slot once, yet restarts a migrated one | Fixed; **open** | [Fixed with a cluster secret](bugs/scan-repeats-migrated-slot.md). Without one it repeats keys, which Redis permits too |
| `--to-shard` does not move slot groups, yet does | Fixed | The manual was ambiguous. A whole group moves, and part of one is refused: `test_to_shard_moves_a_slot_group_in_one_job` |
| Twice Valkey's work per core holds only on one machine | Failed attempt | The README now gives both ratios. The target on separate machines is [still missed](latency-on-separate-machines.md) |
