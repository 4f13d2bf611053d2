# A scan never finished after a rotation of the cluster secret

**Found by** a developer (a model) who checked the documented limits of 0.4.0. After a rotation and the restart of one member, 60 calls
with `COUNT 100` that alternated between the members returned about 300 of 1,000 keys.

**Cause.** A member derived its hash seed from the secret that it had when it loaded its data. A cursor of another seed restarts its table.

**Fix.** A member returns a cursor of another seed unchanged, up to 32 times, before it restarts the table. It counts these calls itself
(`ForeignCursors`), so the cursor needs no bits for that. The seed still follows the secret. The test is
`test_iterations_alternate_between_members_after_a_secret_rotation`, for all five scan commands.

**Its cost.** A scan whose seed no member has any more gets 32 empty pages from each member. A client that takes an unchanged cursor for the end would
stop early there. One that stays over 32 calls on each member in turn still restarts a table that needs more calls than that.

**The first attempt** is `experiments/stored-hash-seed.patch`. From format version 5 on, the primary stores its seed in the control record `hash-seed`. A checkpoint or snapshot starts with that
record, and a member adopts the seed if it arrives before any key. The seed of an empty secret is public, and is not stored.
In an upgraded shard the keys precede the record, so a member that has not adopted it requests a checkpoint when its secret changes.
Doing so when the record arrives would make all nodes write checkpoints at the end of every upgrade.

These options were rejected by reasoning:

| Option | Why not |
|---|---|
| The record in the shard's first entry | Each member builds that entry by itself, so their logs would differ for a shard that is added during a rotation |
| A member returns a foreign cursor unchanged a few times, and counts that in the cursor | It needs bits that the fingerprint uses, and a client that picks members at random still restarts large tables |
| Returning the whole table for a foreign cursor | [One call returns millions of elements](../scan-cursors.md) |

**Its test** is `tests/integration/test_scan_after_rotation.py`, with a restart from the log, from a checkpoint, and after an upgrade from 0.4.0.

**Cost.** One log entry for each shard, and that checkpoint, which a shard's first primary also writes. A rotation no longer replaces the seed, so whoever knows a shard's first secret, or can read its files
or change stream, can compute colliding keys for as long as the shard exists.

**Open.** A member still derives another seed if the secret changes before the upgrade has finished, or if it restarts before that checkpoint
is written. Its next checkpoint and restart give it the stored seed. Closing this needs a rehash of all tables while the member loads.

**Undone.** The hang ends once all members have restarted, whereas that cost is permanent: a rotation after a leak would no longer protect the
tables. To switch all members to the new secret's seed at one log position needs that rehash.
