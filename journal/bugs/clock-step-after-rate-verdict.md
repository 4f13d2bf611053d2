# An outdated verdict let one clock move the shard time by an hour

**Found by** an independent tester (a model). The primary's monotonic clock was judged fast and was repaired. Then it paused,
both clocks of one replica stepped by an hour, and all holds expired.

**Cause.** `ShardClock::bound_time` had seven branches, added seed by seed. One trusted the witness alone while the primary's
rate was judged faulty.

**Fix.** One rule, in `ClockEvidence::bound_time`, replaces them. Three wall clocks give their median. Two that are within 80
ms give their interval. Of two that are further apart, one must be refuted by its own node's count or by a time already
confirmed, and otherwise the primary waits. Verdicts on rates decide nothing. `shard_clock.h` states the invariant.

**Cost.** Two members cannot attribute a fault that affects both clocks of one alike, so the shard then waits for the third
member or a corrected clock. The tests of these faults beside a dead member keep their bound on the error, but now expect
that wait.

**Tests.** `OutdatedVerdictOnThePrimaryDoesNotConfirmAJumpOfTheWitness`.
