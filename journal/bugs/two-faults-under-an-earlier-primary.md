# A half-upgraded shard stayed stopped after two faults

**Not a bug of this release.** An independent tester (a model) saw it, and had no time for the cause.

**Symptom.** On four hosts, of which some still ran 0.4.0, one host's disk failed, and another host was reset 3 to 5 s later. Some shards took no write for 12 s.

**Cause.** The primary decides on a suspension, and one of 0.4.0 [suspends only a silent voter](reset-beside-failed-disk.md). The tester's script was
repeated with one old host, and recorded each shard's primary before the faults. In 4 of 51 rounds, six shards stopped, and each had its primary on the old host.
No shard with an upgraded primary stopped.

**Why it stays.** The missing code is in the old process. Moving the primaries to upgraded hosts first would overload those, and a failover can still elect an old
one. The guarantees apply once the upgrade has finished.

**Test.** `FaultPairTest` covers the upgraded primary.
