# A member with a full disk blocked the recovery of another

**Found by** an independent tester (a model), which restarted all members while one disk was full. In 3 of about 280 rounds the shard
waited until space was freed.

**Cause.** A voter answers a probe only once the prober's address epoch is in its durable hard state. That wait is needed: a voter that
forgot the epoch would accept messages of the member's earlier process. But the hard state and the pending entries form one `WriteLog`.
The state files are overwritten in place, which succeeded, and the entries failed. `DurableLogWriter` saw only the failure, so the stored
hard state never counted as durable. The fault needed a member that had received an entry for which its segment had no room.

**Fix.** The completion of a failed write says whether its hard state is stored and named by the marker. The member then answers probes
and votes, and still counts as unhealthy, so it does not campaign.

**Why it is safe.** The member promises only what is on its disk. Its acknowledgements end at the durable index, which a failed write does
not advance, and a recovery completes only once that index reaches the floor. Unwritten entries are in the same position as those that
arrive during a write of the hard state. A founding and a forced recovery store a self-committing membership with their hard state, so
they still wait for both. A member whose state files fail too answers nothing, as before.

**Rejected.** Retrying the hard state without the entries: each success would mark the disk healthy until the next failure, and the
shared log's client would need the same exception for its unflushed entries.

**Test.** `FullDiskRecoveryTest`.
