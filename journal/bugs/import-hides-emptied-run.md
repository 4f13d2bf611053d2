# A later run hid the emptied slots of a rehearsal

**Found by** an independent tester (a model). After a rehearsal's keys were deleted and other slots were imported, a third run skipped the
empty slots and exited 0 without 25% of the keys. After a rehearsal by 0.2.0 and a killed `--restart`, it lacked 43%.

**Cause.** The shard merged the equal origins of two runs, and the CLI evaluated their union. For a job without an origin, it counted
the keys of later commits.

**Fix.** An origin's value starts with the run ID. A job's key count is compared only with slots that have no later commit.

**Cost.** A shard stores an origin for each run, so the oldest become uncertain sooner.

**Tests.** `test_slots_of_a_later_run_do_not_hide_an_emptied_rehearsal` and
`test_refilled_slots_do_not_hide_a_flushed_import_of_format_version_2`.

**Open then,** and [fixed since](other-keys-hide-emptied-import.md). `FLUSHALL` leaves the jobs of format version 2, so enough keys of clients still hide it. No record distinguishes those keys.
Refusing every such job would keep any import from resuming across the upgrade.
`test_client_keys_do_not_hide_a_flushed_import_of_format_version_2` was expected to fail.
