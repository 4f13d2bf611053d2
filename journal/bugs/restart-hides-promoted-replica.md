# A restart without a trace hid a promoted replica

**Found by** an independent tester (a model), after the [first fix](cutover-misses-promoted-replica.md).

**Symptom.** `import --follow` from a former primary exited with 0, without the writes of its promoted replica. The former primary had restarted empty, or from an AOF
that was never rewritten, and had then taken writes. On Redis 6.2, `CONFIG RESETSTAT` and a rehearsal did the same.

**Cause.** Statistics without a sign of a replica counted as proof that there had been none. They cannot be: a server that has restarted empty and a new server, given the
same writes, are in the same state. No further heuristic can separate them.

**Partial fix.** The list of replicas must come from outside the server: from a cluster, a Sentinel, or the new flag `--source-replicas`. Each listed server must still replicate the
source, and is fenced. The statistics remain as a reason to refuse.

**Tried and undone.** We first required the flag, or `none`, for every standalone source without Sentinel. That refused every such cut-over that the manual of 0.4.0 describes, also from
servers that never had a replica, and an operator who does not know of the promotion would still answer `none`. So without the flag the loss stays open, by the argument above.

**Cost.** None without the flag.

**Tests.** `test_former_primary_is_refused_if_its_promoted_replica_is_listed` and `test_listed_replicas_may_be_chained_and_include_the_primary`.
`test_cutover_refuses_a_former_primary_that_restarted_empty` is the expected failure.
