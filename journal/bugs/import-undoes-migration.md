# An import moved slots back to their former shard

**Found by** an independent tester (a model). `remove-shard` beside a restore failed with "the shard still owns 128 slots".

**Cause.** The slots left between the CLI's lookup of their owner and `IMPORT BEGIN`. The commit then pulled them, as for `--to-shard`.

**Fix.** Without that flag, the CLI checks after `BEGIN` that the shard owns the slots, which cannot leave from then on. Otherwise, or if the shard
is being removed, it plans the job again.

**Cost.** One `CLUSTER NODESTATE` for each job.

**Test.** `test_job_does_not_pull_back_slots_that_left_before_it_began`.
