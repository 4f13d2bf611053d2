# A replica's time ran ahead while two members disagreed

**Found by** an independent tester (a model). Beside a dead member, a replica with two fast clocks returned TTLs that were over
100 ms too short. The test of that fault had turned the check of a replica's time off.

**Cause.** A primary that waits for two wall clocks to agree sends no echo. The replica extrapolated for the 5 s in which it
still serves.

**Fix.** The primary's messages say that the time is disputed. The replica then follows the reported time and has no upper bound,
so a read of a key with a deadline waits for the primary. The check is on in every test, and its switch is deleted.

**Cost.** During such a wait, a replica serves only keys without a deadline.

**Tests.** `ClockFaultTest.OnAReplicaWithOneMemberDown` with `BothFast` and `BothVeryFast`.

## A cut-off replica

A replica that heard no primary also extrapolated by its own clock: at a rate of 1.083, `PTTL` was 330 ms short after 4 s.

**Fix.** A reply that depends on the present time needs an estimate whose echo is at most 375 ms old, by two local clocks that agree. Otherwise
the request takes a read index, and uses the primary's time from that. An echo is normally up to two heartbeats old.

**Rejected.** Comparing only the two local clocks: they share an oscillator, so a wrong rate usually affects both. A read index for every `TTL`:
only that would cover two stopped clocks on a cut-off replica, which the fault model already lists, but every replica read would pay.

**Cost.** `TIME`, and `TTL`, `PTTL`, `HTTL` and `HPTTL` of a deadline, wait on a replica during a failover or a slow command of the primary. A cut-off
replica refuses them after 1 s, like any read whose barrier gets no answer.

**Tests.** `CutOffReplicaWithFastClocksRefusesOnlyReadsOfThePresentTime` and `TtlOfAReplicaWithAWrongClockRateIsAccurateAroundAPartition`.
