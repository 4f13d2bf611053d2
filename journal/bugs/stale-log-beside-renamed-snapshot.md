# A stale append-only file was imported beside a renamed snapshot

**Found by** an independent tester (a model), on 0.4.0. With `dbfilename dump-6000.rdb` and `appendonly no`, an import of the
directory took the old log, with status 0.

**Cause.** Only `dump.rdb` was compared with the log.

**Fix.** Every file of the directory that has an RDB header is compared, whatever its name.

**Cost.** A read of each file's header. A directory with a newer RDB file is refused.

**Tests.** `test_log_is_refused_beside_a_newer_snapshot_of_any_name`. `test_log_of_an_application_arrives_exactly` now deletes the
snapshot that it had saved beside the log.
