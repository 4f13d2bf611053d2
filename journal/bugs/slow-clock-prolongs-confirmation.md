# A slow monotonic clock prolonged a confirmation

**Found by** the simulator, once its tolerance of 500 ms for skewed clocks was removed. The shard time was 156 ms late.

**Cause.** A primary without replies extrapolated for 250 ms of a monotonic clock that ran at half rate.

**Fix.** A confirmation also ends once the wall clock has gained 80 ms on the monotonic one.

**Cost.** Requests wait for a round trip after such a step of the primary's wall clock.

**Tests.** `SlowMonotonicClockDoesNotProlongAConfirmation`.
