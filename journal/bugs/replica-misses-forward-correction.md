# A replica returned a key that its primary had expired after a forward correction

**Found by** the simulator, which then got a tolerance of 25 ms for it. A review of the documented limits (by a model) reopened it.

**Symptom.** The wall clocks of the primary and of one replica step ahead by 49 ms, which is within the skew of correct clocks. The primary reports a hold
as expired, and the other replica, which has not heard from it since, still returns the hold.

**Cause.** A replica takes a barrier only for a deadline before its upper bound of the primary's time. That bound assumed that the shard time
advances steadily, but a sample can move it forward at once.

**Fix.** The bound from the last echo includes the largest such step, 130 ms: a confirmed time is at most 80 ms behind a correct wall clock, and the
next one at most 50 ms ahead. The simulator's probe now reads on all replicas as soon as the primary has reported the expiry.

**Cost.** The other term of the bound is already 125 ms ahead in a busy shard, so few more reads take a barrier. In an idle shard, the last 155 to
180 ms of a key's life need one, instead of 75 to 125 ms. The on-sale on one shard, at 12,500 operations/s for 10 s, in alternating runs:

| Build | Barriers, of about 70,000 replica reads | Operations per server CPU-second | p50 |
|---|---|---|---|
| Before | 94, 110, 109 | 25,216, 25,243, 23,324 | 0.96, 0.84, 0.95 ms |
| After | 112, 112, 128 | 22,323, 22,001, 26,714 | 0.94, 0.89, 0.97 ms |

The machine was shared, and the CPU figures of one build differ by more than the two means do.

**Limit.** If both clocks of the replica are slow, only the other term holds, and it covers a correction only early in a heartbeat interval. Adding the
skew to it would lengthen the interval with barriers by 40% in a busy shard.

**Test.** `ForwardStepExpiryTest`. Three of its eight phases failed before the fix.
