# A failed disk and a reset of another host stopped the shard

**Found by** an independent tester (a model), on 0.4.0, in three forms, and in the fourth by its developer. A test of all pairs of power loss, lost disk, stalled disk and failed
disk then failed in 17 of 192 cases.

| Trigger | Cause | Fix |
|---|---|---|
| A replica's disk fails or stalls, and another member resets. The shard waited for an operator | Only a silent voter was suspended. This one answered heartbeats, but could not store the reset node's epoch, and so ignored its probes | A voter whose replies report an unhealthy disk for a response timeout is suspended too |
| The primary's disk stalls, and the suspended voter returns empty. Writes resumed after 3.9 s | The primary ignored the probes for the same reason. The replica asks to be the survivor only once it has no leader, which took 3 s without a commit | A primary with an unhealthy disk steps down at a probe that it cannot answer, if a suspension exists |
| A replica's disk stalls while the other one receives a snapshot (seeds 730003073 and 730010880 of 0.4.0) | The snapshot had a proposal that could commit only on its recipient. The primary stepped down at once only if the third member was silent | It also does so if that member reports an unhealthy disk |
| The shard is idle, or only the data directory fails while the server's log works | No write revealed the fault before that of the epoch | A failed or stalled probe of the directory suspends a replica, and moves a primary whose other voters are usable |

The common cause is that an answer to a heartbeat counted as a usable voter. A node whose unhealthy disk has not stored its hard state now
also refuses pre-votes. Otherwise each election that needs it fails, and lengthens the candidate's next timeout.

**Rejected.** The failed disk's node could answer probes without a stored epoch, which would need no witness. After a restart it would
have forgotten the epoch, and could form a quorum with an earlier process of the reset member.

**Cost.** Beside a failed disk, the shard has the limits of any [suspension](../second-faults.md): if a second member dies and that disk
works again, it needs a witness. Without a log write, a fault takes up to 10 s to show, and a reset in that time [still waits](reset-before-disk-probe.md). A former
primary with a failed directory cannot store the new term, so the shard then stops while another member is down. Had it stayed, the shard would
have served until that member's return, and then waited for an operator.

**Tests.** `FaultPairTest`, `SnapshotRecipientTest`, `IdleShardTest` and `StalledDirectoryTest`. The third fix alone, applied to 0.4.0, makes both seeds pass. They pass on later
commits by chance.
