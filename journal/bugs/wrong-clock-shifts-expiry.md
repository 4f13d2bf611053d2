# One node's wrong clocks shift expiry

**Open.** It is a documented limit, which a review (by a model) listed as a wrong answer.

**Symptom.** Both clocks of a primary jump by 110 ms, and a hold with 100 ms left is gone. Or they stop, and a hold is returned 170 ms after its deadline.

**Cause.** Between two samples, the primary runs requests by its own clocks. It takes a jump of up to 125 ms for a scheduling delay, and slow clocks
also delay the heartbeat that would correct them.

**Attempt.** `experiments/shorter-missed-pause.patch` lets the round that confirms a request withhold its reply if the clocks have missed 125 ms, instead
of 250 ms. In the simulator, an idle primary's clocks slowed down, and one `PTTL` followed after 20, 40, ... 800 ms:

| Rate of both clocks | Largest error, present | With the patch | Error replies of 40, present | With the patch |
|---|---|---|---|---|
| 0.001 | 238 ms | 118 ms | 28 | 34 |
| 0.2 | 387 ms | 110 ms | 0 | 33 |
| 0.3 | 222 ms | 222 ms | 0 | 0 |
| 0.4 | 144 ms | 144 ms | 0 | 0 |

It passed 300 seeds with clock faults, but was not adopted. It leaves 222 ms and does nothing about a jump. It replaces an orderly transfer of
leadership with unknown outcomes, and a host whose replies are delayed by 125 ms could stop requests for a round trip without any clock fault. That was not
measured under the main job.

**Why a round trip near deadlines is not enough.** The proposed fix confirms the time before the primary answers from a key close to its deadline. But
`SET ... PX` computes the deadline from the same wrong time, so the hold ends early or late by that error, at a correctly confirmed time. Before its next
message, a primary whose clocks have stopped for 200 ms has the state of one for which no time has passed. So every write with a relative lifetime would need a round
trip before it runs, which adds one to each hold of the on-sale.

**Why some error remains in any design.** Beside a dead member, two nodes whose clocks differ by 50 ms must serve, because correct clocks may. If one of them is 25 ms
behind true time and the other is wrong and 75 ms behind, their states are those of two correct nodes at another true time. A remote clock is also known only to within the round trip.

**Tests.** `PrimaryExpiryTest.SmallClockJumpExpiresNoHoldEarly` and `PrimaryExpiryTest.StoppedClocksKeepNoHoldAlive` are expected failures.
