# A backup timed out while it was copying

**Found by** an independent tester (a model). After a host with three copied primaries had died, the backup timed out, although each shard took half of `--timeout`.

**Cause.** A repeated copy never counted as progress, so all of them together had one timeout.

**Fix.** The failure of a copy that had made progress restarts its count and the timeout, three times for each shard. So recurring failures still end the backup.

**Cost.** A backup that cannot succeed can take longer to fail.

**Test.** `test_repeated_copy_of_a_shard_restarts_the_timeout`.
