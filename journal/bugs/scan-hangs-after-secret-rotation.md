# A scan never finished after a rotation of the cluster secret

**Found by** a developer (a model) who checked the documented limits of 0.4.0. After a rotation and the restart of one member, 60 calls
with `COUNT 100` that alternated between the members returned about 300 of 1,000 keys.

**Cause.** A member derived its hash seed from the secret that it had when it loaded its data. A cursor of another seed restarts its table.

**Fix.** From format version 5 on, the primary stores its seed in the control record `hash-seed`. A checkpoint or snapshot starts with that
record, and a member adopts the seed if it arrives before any key. The seed of an empty secret is public, and is not stored.

These options were rejected by reasoning:

| Option | Why not |
|---|---|
| The record in the shard's first entry | Each member builds that entry by itself, so their logs would differ for a shard that is added during a rotation |
| A member returns a foreign cursor unchanged a few times | It needs bits that the fingerprint uses, and a client that picks members at random still restarts large tables |
| Returning the whole table for a foreign cursor | [One call returns millions of elements](../scan-cursors.md) |

**Test.** `tests/integration/test_scan_after_rotation.py`, with a restart from the log and from a checkpoint.

**Cost.** One log entry for each shard. A rotation no longer replaces the seed, so whoever knows a shard's first secret, or can read its files
or change stream, can compute colliding keys for as long as the shard exists.

**Open.** In a shard that had keys before the record, such as an upgraded one, a member loads those first until it has written a checkpoint.
A rotation and a restart before that still give it another seed. Fix: request a checkpoint when the record arrives after a key.
