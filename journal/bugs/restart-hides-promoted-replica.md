# A restart without a trace hid a promoted replica

**Found by** an independent tester (a model), after the [first fix](cutover-misses-promoted-replica.md).

**Symptom.** `import --follow` from a former primary exited with 0, without the writes of its promoted replica. The former primary had restarted empty, or from an AOF
that was never rewritten, and had then taken writes. On Redis 6.2, `CONFIG RESETSTAT` and a rehearsal did the same.

**Cause.** Statistics without a sign of a replica counted as proof that there had been none. They cannot be: a server that has restarted empty and a new server, given the
same writes, are in the same state. No further heuristic can separate them.

**Fix.** The list of replicas must come from outside the server: from a cluster, a Sentinel, or the new flag `--source-replicas`. Each listed server must still replicate the
source, and is fenced. The statistics remain as a reason to refuse, which catches most wrong lists. Requiring `--confirm-primary` instead was rejected, because it also waives
unreachable replicas and those statistics.

**Cost.** Every `--follow` from a standalone server without Sentinel needs one more flag, also if it never had a replica. A wrong list can still hide one.

**Tests.** `test_former_primary_without_a_trace_of_its_replica_is_refused` and `test_listed_replicas_may_be_chained_and_include_the_primary`. The other tests pass
`--source-replicas none` through the harness.
