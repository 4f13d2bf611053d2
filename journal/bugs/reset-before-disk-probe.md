# A reset just after an idle member's disk has failed stops the shard (open)

**Found by** the developer (a model) of [the suspension for disk faults](reset-beside-failed-disk.md).

**Cause.** Without log writes, only the probe of the data directory reveals a fault, which takes up to 10 s. If another member resets in that
time, there is no suspension, so it needs the answers of both other voters. The one with the failed disk cannot store its new epoch, and does
not answer. The shard then has no quorum that could commit a suspension.

**Why it is open.** No fix was attempted. More frequent probes only shorten the interval, at one sync for each node and probe. An answer without a
stored epoch is unsafe, because a restart forgets that epoch.

**Test.** `ShardTest.WritesResumeAfterAResetJustAfterAnIdleDiskHasFailed`, an expected failure.
