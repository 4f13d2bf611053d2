# A repeated `add-shard` counted an old disk as a second log

**Found by** an independent tester (a model). An added shard's founder had missed a migration, and returned beside one old and one empty disk. All reported that
acknowledged writes may be missing, but a repeated `add-shard` forced the recovery.

**Cause.** [The check for a second log](repeated-add-shard-recovers-stale-founder.md) accepted any log.

**Fix.** The command does not resume an elected founder that gives that reason.

**Open.** The founder gives it only if every member has answered, and if the old disk's machine has not rebooted. Otherwise the state equals that after
[a power loss before the third member has joined](power-loss-while-founding.md), which the command must resume.

**Test.** `test_add_shard_does_not_recover_a_founder_that_has_missed_a_migration[old-disk]`. The case `old-disk-and-partition` is expected to fail.
