# A replica held another shard's messages for 10 s after a snapshot

**Found by** the simulator: seed 92002111 with `--with pubsub,single-fault` on 8556b95. A subscriber on a replica lacked a committed message after healing.

**Cause.** The position of the delivered entries advanced only with an entry. On an idle shard it stayed before the snapshot, so a message that depended
on a handoff inside the snapshot waited for its timeout.

**Fix.** A snapshot or checkpoint sets that position, and restarts the feeds at once. No cost.

**Test.** `SnapshotOfAnIdleSourceDelaysNoMessage`.
