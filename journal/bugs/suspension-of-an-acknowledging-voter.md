# The suspension of a voter that still stored entries stopped or slowed its shard

**Found by** an independent tester (a model), as a regression of the [suspension after a directory fault](reset-beside-failed-disk.md).

**Symptom.** One replica's data directory was immutable, but the server's log still stored its entries. The shard stopped when the other
replica's zone, which had the only witness, was lost. With that replica on a link of 8 Mbit/s, writing 20 MB took 20.5 s instead of 3.3 s.

**Cause.** The voter stayed suspended, so every quorum needed the other replica, although a plain majority was available. The
[survivor rule for a lagging voter](suspension-required-a-lagging-voter.md) did not apply, because a writer that waits for each reply keeps
the lag below its threshold.

**Fix.** While all three voters acknowledge entries, `SuspensionArbiter` requests no suspension whose witnesses are all in the replicas' zones,
and lifts such a suspension. It also lifts one after three acknowledgements of the required replica, at most 1 s apart, have each trailed
the suspended voter's by 40 ms or more, and then requests none for 10 s. A missing acknowledgement does not count, because a replica that has
reset needs the suspension. No quorum rule has changed.

**Cost.** Without the suspension, a reset of another member beside the directory fault stops the shard, as in 0.4.0. The README lists that. A
witness in the faulty voter's own zone would suffice, but the arbiter ranks that zone like the other replica's. A slow replica still delays
about three commits every 10 s. Each node samples its commit index every 200 ms.

**Tests.** `StalledDirectoryTest.WritesContinueAfterTheLossOfAZoneWithAllWitnessCandidates` and
`StalledDirectoryTest.SlowReplicaDoesNotDelayCommits`.

The same tester saw suspensions on uniformly slow disks, which had [another cause](slow-disks-suspend-voters.md).

**Expected failures** for the cost: `PrimaryResetsWithAllWitnessCandidatesInAReplicaZone` and `PrimaryResetsAfterTheOtherReplicaHasDelayedCommits`.
