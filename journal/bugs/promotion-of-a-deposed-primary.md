# `promote` succeeded on a deposed Redis primary

**Found by** an independent tester (a model), also on 0.4.0.

**Symptom.** Sentinel, or a cluster whose bus was cut, promoted the target's replica. The mirror kept writing to the former primary, and `promote` printed `No write is missing`. The
real primary had 100 of 1,100 keys, and the other one then resynchronized from it.

**Cause.** Both tools asked only the primary, which knows nothing of its replacement.

**Fix.** `FencedServers::check_not_replaced` asks the other fenced servers for their role. `promote` runs it before it stops the source, and before and after it lifts the fence. It also
waits until the reachable replicas have the primary's offset, so a failover that is just starting loses nothing. The mirror asks the disconnected ones each second, and keeps
writing without advancing its metric.

**Cost.** A replica that was detached on purpose blocks the metric and the promotion until it is stopped, attached again, or unfenced and restarted empty. An unreachable server delays the mirror by up to 1 s
every 30 s, and each check of `promote` by its timeout.

**Second round.** Another tester (a model) restarted the former primary and the mirror, which moved back to it. The real primary was exempt, because the check took a server that was
recorded as a primary for a harmless former one: 101 of 1,101 keys remained. The exemption is gone: any second primary that has the token, or that the cluster or a Sentinel lists,
fails the check. That also covers the listed servers that the mirror has never fenced. A former primary that returns now blocks the metric and the promotion until it is a replica, and
`promote` waits up to 2 s for a Sentinel before it stops the source, instead of afterwards.

**Third round.** A standalone server that was attached and promoted while no mirror ran cannot be asked without a Sentinel: no server keeps its address. Its only trace is one more
synchronization of the primary. `SyncRecord` assigns each of those to a new replication link by its client ID, so a replica that has reconnected or joined explains its own. `promote` fails for any that remains, also after
a mirror has run again, unless it has `--confirm-primary`. The cost is that flag after a replica has reconnected twice between two checks, which leaves the same counters and links.
The tests are `test_promotion_detects_a_promoted_server_that_no_mirror_has_seen` and `test_promotion_accepts_the_synchronizations_of_connected_replicas`.

**Fourth round.** A tester (a model) found three more ways to a wrong success, and a false refusal.

| Case | Fix | Test |
|---|---|---|
| The mirror saw the link, but could not fence that replica | No more links are assigned than fenced replicas are listed | `test_promotion_detects_a_promoted_replica_that_the_mirror_could_not_fence` |
| An import's link took the successor's synchronization | The same | `test_link_without_a_port_explains_no_synchronization` |
| A new primary's synchronizations were discarded | The record has each server's count of full ones, and links must explain the increase | `test_promotion_counts_the_full_synchronizations_of_a_new_primary` |
| Without its source, a mirror stored no record, so two reconnections needed the flag | It updates the stored state whenever the records change | `test_mirror_stores_the_reconnections_while_its_source_is_lost` |
| Two reconnections between two checks of a running mirror needed the flag | Closed links do not count if `sync_full` is unchanged since that process's last check | `test_running_mirror_accepts_reconnections_between_two_checks` |

The last fix misses a server that got its data elsewhere, and attaches and leaves between two checks. The other cost is one more write of the state for each synchronization, and the flag after the removal of a replica that could not be fenced.

**Open after a failover.** One full synchronization, one partial one and one link are also what a replica leaves that attaches before the promotion and reconnects because of it. Refusing that would refuse an
ordinary switch, so another replica's link can hide the successor. The expected failure is `test_promotion_detects_a_promoted_server_beside_a_link_of_a_new_primary`.

**Open.** A restart or `CONFIG RESETSTAT` erases that count, and a replica's replica never raises it. The primary and the directory then equal those of a history without the successor, so a tool could only demand the flag after
every restart. The expected failure is `test_promotion_detects_a_server_that_was_promoted_before_a_restart`.

**Tests.** `test_restarted_former_primary_is_not_promoted`, `test_promoted_server_that_only_sentinel_knows_is_asked`, `test_deposed_primary_is_not_promoted`, `test_deposed_cluster_primary_is_not_promoted` and `test_promotion_waits_for_a_stalled_replica`.
