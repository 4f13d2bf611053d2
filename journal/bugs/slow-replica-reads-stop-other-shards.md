# Slow reads on a replica stopped the primaries of its server

**Found by** an independent tester (a model).

**Symptoms.** 16 clients repeated a read of 0.4 s on a replica. The primaries of other shards in that server ran no request for up to 14 s.

**Cause.** A slow iteration unconfirms each primary's clock, and only short ones confirm it. A primary pauses for that after its own slow request, but a replica did not.

**Fix.** After a slow iteration, a replica runs no request for a quarter of its duration, and at most 100 ms. A longer round trip can still starve the primaries.

**Cost.** A replica that runs only slow reads loses up to a fifth of its throughput.

**Tests.** `SharedServerTest.SlowReadsOnAReplicaDoNotStarveThePrimariesOfItsServer`.
