# A first cut-over missed an earlier failover of a standalone source

**Found by** an independent tester (a model). `--follow` fenced the former primary, and exited 0 without the writes of its promoted replica.

**Cause.** A standalone server keeps no address of a former replica. Only `sync_full` shows that it had one, and that also counts the CLI's own snapshots.

**Fix.** With each of its snapshots, the CLI sends a `SYNC` of the wrong arity. The source counts those as rejected calls, and resets them together with
`sync_full`. A record on the target would miss dry runs and rehearsals into other clusters. If the remaining synchronizations, less those of backup tools,
exceed the known replicas, a run without finished slots fails before the copy and names `--confirm-primary`.

Another tester (a model) found that a dual-channel replica of Valkey counted as a backup tool, since it also sends `SYNC`. It is now recognized by its
preceding `PSYNC`, which the source counts as neither full nor partial: `test_former_dual_channel_replica_requires_confirming_the_primary`.

**Cost.** That flag is also needed after a replica has been retired or has synchronized twice, and after a snapshot by the CLI of 0.2.0. To the source,
those are the same as a promotion. Each snapshot adds one error to the source's statistics.

**Open.** The count lacks the replica after the former primary's restart or `CONFIG RESETSTAT`. After a restart, the
server's state equals that of one which never had a replica. Only requiring the flag for every standalone source would cover that.

**Chained replicas** were missed too, since only the primary's count was read. Each member's count is now compared with its own replicas:
`test_promotion_of_a_chained_replica_before_the_first_run_fails_it`. That requires the flag after a planned failover, since the former primary keeps its count.

**Failback.** After a failover, the former primary synchronizes only partially, so its second promotion was missed. `sync_partial_ok` now counts on a server with
a second replication ID: `test_promotion_of_a_partially_synchronized_replica_fails_the_first_run`. It has since been [counted everywhere](partial-synchronization-hides-promotion.md).

**Tests.** `test_failover_before_the_first_run_fails_it`, whose case with a restart is expected to fail, and the next one.

**Review** by a developer (a model) who did not write the change. `test_failover_before_the_first_run_fails_it` is stricter: its former case must now pass and name
the flag. Only the added case is expected to fail.
