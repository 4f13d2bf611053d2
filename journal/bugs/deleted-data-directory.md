# A running node did not notice that its data directory was deleted

**Found by** an independent tester (a model). `cluster check` passed although the shard had lost a disk.

**Cause.** The node kept writing to its open files.

**Fix.** It reports a `log_writes` problem while its state file is missing. It keeps serving: if the directories of a whole shard were
deleted, failing the writes would also prevent a backup of the only remaining copy.

**Test.** `test_check_reports_a_deleted_data_directory`.
