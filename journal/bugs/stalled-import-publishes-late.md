# A stalled import published after a later one

**Found by** an independent tester (a model). A stalled run overwrote or revived keys: after a whole run with `--replace`, when it was
suspended before the commit of `--to-shard`, and after the removal of the other run's shard. Three concurrent runs with `--replace` all
failed. Review found that a plain repetition of a finished `--replace` or `--follow` revived keys without any stall.

**Cause.** The CLI searched job lists before each commit. They do not move with a slot, and the search was not atomic with the commit.
All aliases of an origin depended on the options.

**Fix.** Before a commit, the CLI compares the slots' origins with those at its start. The commit carries their digest, and the owner
refuses it, or its pull, if the digest differs. The job is then repeated, with a new comparison. A job without origins expects none. Job
lists now matter only for such jobs, and `+exclusive` has left the job IDs. An origin also has aliases that depend only on the source.

**Rejected.** Failing on any change of the digest: concurrent plain imports of different sources are as safe as consecutive ones, and so are
runs whose keys are in different slots. Comparing keys, so that `--replace` runs can share a slot: a deleted key looks like one
that the other run never had.

**Cost.** A field of `ImportJob` and `PullRequest` in format version 3. Concurrent `--replace` runs with keys in the same slots can still all fail,
and now also with `--restart`. Before format version 3, any overlapping job fails a run, and so does a shard's removal. The CLI of 0.2.0
cannot publish slots that have an origin. If a shard merges its oldest origins during a run, that run takes the merged one as new, and may
fail once.

**Tests.** `tests/integration/test_import_overlaps.py`, the last two of `tests/faults/test_import_upgrade.py`, and the two of
`ImportOriginsTest` on digests. The test of an open exclusive job now uses a job without an origin.
`test_delayed_commit_does_not_pull_what_a_later_run_has_published` covers its former case, in which the later commit now fails.
So does `test_open_replace_job_does_not_commit_after_a_later_run`, on one shard.

**Open.** `test_one_of_concurrent_replacing_runs_succeeds` is expected to fail. No fix was tried. Such runs could commit on the shards in one order.
