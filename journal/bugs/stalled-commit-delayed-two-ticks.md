# A stalled commit delayed the reads of two ticks

**Found by** a [review of changed tests](../review-tests-of-ticks-and-seals.md). No release had it.

**Symptoms.** `StalledCommitsDelayReadsByAtMostOneTick` measured 9.3 ms against its limit of 9 ms, and had been given other limits.

**Cause.** `ReplyGatherer`'s deadline is one interval after a tick, so it coincides with the next one. The loop sent the replies before that tick's
batches. Their reads then got a new deadline, and waited a whole interval for the same commit.

**Fix.** A send at the deadline follows the batches of its iteration. In the simulator, with ticks of 4 ms and 512 stalls at all phases:

| Rule | Mean, ms | Above 9 ms | Maximum, ms |
|---|---|---|---|
| The earlier one, put into the same build | 6.26 | 9 | 11.4 |
| `ReplyGatherer` | 7.25 | 38 | 11.8 |
| With the fix | 6.31 | 8 | 12.6 |

These builds preceded the [longer ticks](../tick-length.md), which do not apply to the three nodes of each simulated server.

**Cost.** Replies that reach their deadline wait for the rest of that iteration. The effect on the main job was not measured.

**Tests.** `TickOutputTest.StalledCommitsDelayReadsByAtMostOneTick` with its original limit, and `StalledCommitDelaysOnlyTheReadsOfItsOwnTick`.
