# A cut-off replica counted moved and expired keys

**Found by** an independent tester (a model). `INFO keyspace` and `CLUSTER SLOT-STATS` counted a slot that had moved 10 s
before, and after a restart expired keys too.

**Cause.** Neither command passed admission, and a restarted node's shard time is that of its log.

**Fix.** `SLOT-STATS` has the admission of `DBSIZE`. `INFO` must never wait, so it omits `db0` unless the node is the
primary, or a replica with a live primary and proven lag. Without a confirmed time it also applies the wall clock.

**Cost.** `SLOT-STATS` on a replica takes a round trip. `INFO` on a replica still shows that replica's committed state, which
may lag.

**Tests.** `CutOffReplicaCountsNoKeyOfAMovedSlot` and `RestartedCutOffReplicaCountsNoExpiredKey`.
