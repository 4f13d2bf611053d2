# An idle shard did not suspend a voter whose whole disk had failed

**Found by** an independent tester (a model), as a regression of [the rule for a voter that still stores entries](suspension-of-an-acknowledging-voter.md).

**Symptom.** A replica's disk fails or stalls in an idle shard, and the only witness candidate is in a replica's zone. After 16 s the voter is not
suspended, and a reset of another member stops the shard.

**Cause.** With such a witness, a voter with a directory fault is suspended only if it misses a committed entry. An idle shard has none to miss.

**Fix.** While a voter reports a directory fault and no suspension exists, the primary appends an empty entry after each second without an entry.
In the tester's script, writes now resume 0.3 to 0.4 s after the reset.

**Cost.** One empty entry per second in an idle shard, for as long as such a voter's log works.

**Test.** `IdleShardZonesTest`.
