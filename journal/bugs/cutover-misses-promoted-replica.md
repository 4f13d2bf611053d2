# A cut-over missed the writes of a promoted replica

**Found by** an independent tester (a model), on 0.4.0. `import --follow` exited with 0 after `--resume`, if a replica joined and
was promoted during the copy, and after a restart or `CONFIG RESETSTAT` of the former primary.

**Cause.** The count of synchronizations was read once, before the copy, and not at all by a resumed run. A count of zero was
taken as evidence even if it had been reset.

**Fix.** The check is part of `SourceMembers::verify_topology`, so it runs before the copy, before the pause, and after each
fence. Without a Sentinel, the count is evidence only if it covers the history of the data: `find_statistics_gap` detects loaded
keys, an inherited replication ID and a reset. With a Sentinel, each synchronization during the run must belong to a known
replica. A restart that leaves no trace in `INFO` is [only partly covered](restart-hides-promoted-replica.md).

**Cost.** A standalone source without Sentinel that has restarted with data needs `--confirm-primary`, and so does a run during
which a replica reconnects.

**Tests.** `test_former_primary_without_statistics_needs_a_confirmation`, `test_resumed_run_detects_a_promotion` and
`test_replica_that_joins_and_leaves_unobserved_fails_the_cutover`.
