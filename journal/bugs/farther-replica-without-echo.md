# Slow requests made the farther replica redirect reads

**Found by** an independent tester (a model). While the primary ran requests of over 125 ms, the farther replica answered `MOVED`
after 5 s.

**Cause.** The nearer replica confirmed the time, and the next slow request began before the other reply arrived. A sample that
spans a gap confirms nothing and got no echo, which the [proof of lag](stale-replica-read.md) needs. That reply's barrier was
not granted either, because the time was unconfirmed.

**Fix.** The next confirmation answers both. Its echo (`LateEchoTable`) takes its lower bound from the time that the member had
reported, because no local clock may have measured the round trip.

**Cost.** None. Such an echo is wider, so more reads near a deadline take a barrier.

**Tests.** `FartherReplicaServesWhileSlowRequestsInterruptTheShardClock` and
`BarrierCompletesAlthoughEachRoundTripOfTheReplicaIncludesAGap`.
