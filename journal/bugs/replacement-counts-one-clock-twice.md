# A replacement on a host with a wrong clock expired live keys

**Found by** an independent tester (a model), on 0.4.0. `replace-node` of a primary onto its own host, whose clock was an hour
ahead, advanced the shard time by that hour in 6 of 7 runs.

**Cause.** Every sample counted as an independent witness, also those of learners. The old and the new member outvoted one correct
clock while the other was late.

**Fix.** Only voters are witnesses, and a leader that is being replaced ignores its successor. The other members still get echoes.

**Cost.** A learner's clock no longer helps to confirm the time.

**Tests.** `BothMembersOnAHostWithAWrongClockCountOnce`.
