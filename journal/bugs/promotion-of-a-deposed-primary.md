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

**Limit.** A promoted server that the mirror has never fenced is not asked.

**Tests.** `test_deposed_primary_is_not_promoted`, `test_deposed_cluster_primary_is_not_promoted` and `test_promotion_waits_for_a_stalled_replica`.
