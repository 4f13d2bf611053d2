# A replica's time ran ahead while two members disagreed

**Found by** an independent tester (a model). Beside a dead member, a replica with two fast clocks returned TTLs that were over
100 ms too short. The test of that fault had turned the check of a replica's time off.

**Cause.** A primary that waits for two wall clocks to agree sends no echo. The replica extrapolated for the 5 s in which it
still serves.

**Fix.** The primary's messages say that the time is disputed. The replica then follows the reported time and has no upper bound,
so a read of a key with a deadline waits for the primary. The check is on in every test, and its switch is deleted.

**Still open.** A replica that hears no primary extrapolates by its own clock, whatever its rate
(`CutOffReplicaWithAFastClockReturnsAnAccurateTtl` is expected to fail). Stopping every replica's time 250 ms after its last echo would need no message, but one cut link or failover would then make
TTLs too long, or refuse them. An accurate answer is impossible without a second node, but that refusal is left to try: `TTL`, `PTTL` and
`TIME` would wait for the primary. It conflicts with the promise that every replica within its lag runs read-only transactions.

**Cost.** During such a wait, a replica serves only keys without a deadline.

**Tests.** `ClockFaultTest.OnAReplicaWithOneMemberDown` with `BothFast` and `BothVeryFast`.
