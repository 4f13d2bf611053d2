# Two overlapping imports both published a slot

**Found by** an independent tester (a model), and by review. A slow run with `--replace` overwrote writes that followed a whole import
without it. Two runs that started before and after the end of an upgrade both published, which revived deleted keys.

**Cause.** A shard refuses the later commit only if both have origins with a common alias. Aliases depend on the options, and a run that
starts before the upgrade stores no origin. The rule for `--replace` was checked only when the run started.

**Fix.** Every run lists the jobs before each commit, while its own is open, so at least one of two runs sees the other. It fails for a job of the
same import if either has no origin. A run with `--replace`, but without `--restart` and `--follow`, marks its jobs as exclusive: it fails for
any other import's new job, and other imports fail while its job is open.

**Cost.** Two more requests to the job's shard for each commit, and one to every shard for an exclusive run. Both runs can fail. The
open job of a killed run can fail another import until it rolls back.

**Tests.** `test_slower_replace_does_not_overwrite_an_import_with_other_options`, `test_run_does_not_publish_while_a_job_without_an_origin_may_commit`
and `test_runs_before_and_after_the_upgrade_publish_once`.
