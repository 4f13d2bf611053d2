# Two overlapping backups deadlocked

**Found by** an independent tester (a model). Both timed out on a healthy cluster.

**Cause.** A node serves one stream. Each backup kept the streams that it had, and waited for the other's.

**Fix.** The stream of the shard with the lowest ID is the lock. A backup that is refused there releases all its streams, and retries only
that one.

**Test.** `test_backup_releases_its_streams_while_another_has_the_first_shard` in `tests/integration/test_backup.py`.
