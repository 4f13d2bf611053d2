# Slow requests stopped writes while both replicas were busy

**Found by** an independent tester (a model). Writes stopped for 9 s.

**Cause.** After a slow iteration, the primary [waited for a clock sample](large-request-livelock.md) for at most 500 ms. Busy
replicas answered later, so the next slow request began first and invalidated the sample.

**Fix.** The wait has no timeout. A primary whose replicas are silent or dispute the time steps down, which ends it.

**Cost.** After a slow request, `PING` and other local commands wait for as long as both replicas are busy. While both run slow
requests, a write still takes about three of their iterations: two round trips confirm the time, and then it commits.

**Tests.** `WriteRunsBetweenSlowRequestsAlthoughBothReplicasAreBusy`.
