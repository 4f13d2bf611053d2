# A replica's older file overrode its primary's

**Found by** an independent tester (a model), on 0.4.0. After a restart of the primary, importing both `dump.rdb` files freed a
sold seat, with status 0.

**Cause.** A restart changes the replication ID, which was the only evidence of order. Without it, a common key of two snapshots
gave only a warning.

**Fix.** Any key that two files share needs `--allow-incomplete`, unless a common replication ID orders them.

**Cost.** Files of unrelated servers with a common key need the flag.

**Tests.** `test_older_file_of_a_replica_is_refused_after_a_restart`. `test_keys_of_several_snapshots_are_reported` now requires
the refusal first.
