# A distant member never outvoted a wrong wall clock

**Found by** an independent tester (a model). After a power loss of all machines, a shard with one wrong wall clock and one
member at a round trip of over 50 ms never served again.

**Cause.** After a restart no count refutes a wall clock, so the leader needs all three. It takes a slow sample only if a
further round trip is slow too, but kept that state for all members together. Each prompt reply of the nearer member reset it.

**Fix.** The state is per member.

**Cost.** None.

**Tests.** `DistantMemberOutvotesAWrongWallClockAfterAPowerLoss`.
