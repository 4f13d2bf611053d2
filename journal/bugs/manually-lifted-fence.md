# A mirror overwrote the writes that followed a manually lifted fence

**Found by** the developer of the [marker](replica-that-missed-unfence.md) (a model).

**Symptom.** An operator lifted the fence with `CONFIG SET`, the primary took writes and died, and a restarted or paused mirror deleted them on the promoted replica. It also did if the
former primary had restarted, because its configuration file gave it the token again.

**Cause.** `CONFIG SET` is not replicated, so the replica's token, marker and replication IDs equal those after an ordinary failover. Only its keys differ.

**Fix.** Only the same process confirms a token, and only with both settings of the fence: `min-replicas-max-lag 0` lifts it too, and leaves the token. If any server cannot, the mirror checks the new primary against the *census* of its last position:

| The new primary has inherited | Verdict |
|---|---|
| No more than the offset at which the mirror last saw the token | It lags, and has no other writer's data |
| More | It has all earlier positions. Each key of the last one must have its old or new digest, and the digests of all others must have the stored sum for each second of expiry |

The offset is read after each position's writes, which is what makes the two rows complete. Elements that are due are ignored. A digest does not depend on the encoding.

**Cost.** One round trip for each position with changes, and [the census](target-clock-expired-mirrored-keys.md). After a crash of a primary, the mirror may read all keys of its successor once, before it
sends them again. Evictions or an unobserved early expiry in that successor look like other writes, so the mirror then exits, and needs a new `--dir` with `--replace`.

**Not detected.** A key whose earlier value the mirror does not know is not compared: one that the target refuses, or that the last position sends again after an error or in a full copy. Nor
are a stream's counters, or a deadline's milliseconds.

**Open during a copy.** A tester (a model) lost a write in that way: a restarted mirror was killed during its copy, the fence was lifted, and the primary died.
[The attempt](../../experiments/compare-keys-of-a-copy.patch) refuses such a key unless it has its new value. It kept the write, but also refused the same failover without any other writer, because a key that the copy has
not reached still has its earlier value. The sums of the previous census cannot tell the two apart for a partly applied copy. That needs a stored digest for each key, or reading all values before each copy.
Both cases are `test_failover_during_a_repeated_copy`, and the first is an expected failure.

**Open.** The unfenced server itself restarts from an AOF, or from an RDB file without a replication ID, before a mirror has seen it. It then has no offset, and an ordinary restart can give it any earlier
state. The comparison would refuse each restart that has lost a write, which the manual promises to repair. Telling the two apart needs every earlier value of every key.
The expected failure is `test_mirror_keeps_the_writes_after_a_manually_lifted_fence_and_a_restart`.

**Tests.** `tests/integration/test_mirror_census.py`.
