# A replica served state of any age

**Found by** an independent tester (a model). After a pause of 15 s, a replica returned a value that had been overwritten 15
s before. Behind a link of 4 Mbit/s, 426 of 600 reads were over 6 s old.

**Cause.** The 5 s bound counted from the receipt of a heartbeat, which can wait in a socket or on a link for any time.

**Fix.** `LagTracker` counts from a reading of the replica's own clocks that is known to precede the primary's message: one
that the heartbeat echoes, or the request of a barrier. An echo is proof only if the two nodes are a quorum, and only while
both local clocks agree that it is recent, because only the wall clock counts a suspension. Without proof a read takes a
barrier, so a wall clock step refuses nothing.

**Cost.** A restarted replica serves one heartbeat later. A learner takes a barrier every 5 s. A primary of format version 1
sends no echo, so its replicas do too.

**Tests.** `ReplicaLagTest`. `RestartedReplicaDoesNotTrustTheTimeOfADelayedHeartbeat` expected a heartbeat for a former
process to permit a read, which is this bug. It now expects a redirect.
