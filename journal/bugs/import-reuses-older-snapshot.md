# An import received a snapshot from before its start

**Found by** an independent tester (a model). All writers had stopped, and the import exited 0 without their last writes and with deleted holds.

**Cause.** With disk-based replication, a source attaches `PSYNC` to a save that is running for another replica or a dry run. The later writes
follow in the stream, which only `--follow` reads.

**Fix.** Without `--follow`, the CLI sends `PSYNC` only once the save that was running has ended: `rdb_bgsave_in_progress` is 0, or `total_forks` has changed.
Comparing the offset of `FULLRESYNC` was rejected, since it does not advance on a server without a backlog.

**Cost.** One `INFO` for each source shard. The source saves once more instead of sharing a snapshot.

**Follow-up.** Another tester (a model) found that the wait ignored `--timeout`, and that a fork of the script debugger ended it, so the stale snapshot was
used again. A fork now counts only if the last save's time has changed or the running save's age has fallen. The wait fails once `current_save_keys_processed` has not
changed within the timeout. It still precedes a `PSYNC` that the source would refuse, so its error names `--scan`.

**Tests.** `test_snapshot_that_began_before_the_import_is_not_used` and the next two.
