# A stale extent in a reused checkpoint file went undetected

**Found by** an independent tester (a model). One replica's disk kept the previous bytes of one extent. After a restart and a
failover, that member answered `free` for a sold seat.

**Cause.** A checkpoint overwrites the superseded one in place, and a record's checksum covered only its body. With values of a fixed
size, the old records lie at the same offsets.

**Fix.** Each checkpoint has a random salt, which the state file stores and every record's checksum includes. A digest over all
records would detect the same, but only after the stale chunk had been applied, which can fail with another error than corruption.
Log segments and the shared log, the other reused files, already have a salt or a sequence number.

**Cost.** One field of format version 3. A checkpoint of an earlier version has no salt until the node writes its next one.

**Test.** `DataDirectoryTest.IntactChunkOfAnOverwrittenCheckpointIsCorruption`.
