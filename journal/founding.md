# Founding without a forced recovery

**Problem.** Only the first primary of a new shard got the first entries, and the other two joined when it reached them. An interruption
in between looked like two lost disks, so `create` and `add-shard` forced a recovery if heuristics said that the shard had never served.
Four bug fixes had tuned those heuristics. A wide trigger discarded acknowledged writes, a narrow one left a founding stuck, and both
faults were still known issues.

**Options.**

| Option | Verdict |
|---|---|
| Send the same `BOOTSTRAP` to all three at once | Two of them can elect a primary and serve while the third has nothing, so "never started" is again a guess |
| A new durable lifecycle, with a stored node ID and a separate activation | It works, but adds a state to the disk format and a second way to load a log |
| The replicas store the entries first and stay inactive; the planned primary's `BOOTSTRAP` is the activation | Chosen. The vote in term 1 already names the founder, so the disk format is unchanged |

**Invariant.** A shard starts only after three disks have its first entries. A node that still awaits its founder has never voted and has
acknowledged nothing, and it checks that itself before it erases its data. If all three are in that state or empty, the only way for the shard
to have served is that the two others have both lost their disks, and then no copy exists.

The first entries have the shard time zero, so that all members store the same bytes.

**What went.** `resume_foundings` with its five predicates, the 2 s wait for a founder's first append, and the delay of a new shard's first
record until every member had joined.

**Cost.** A founding has one more round of syncs, and the CLI sends the map to three nodes per shard instead of one.

## Removals

Concurrent `remove-shard` commands drained into each other. A lock made of client names prevented that, but ended when its nodes restarted.
A durable lock would have needed an owner and a timeout. Instead the shard commits that it is retiring and refuses slots, which needs no
exclusion. The first version also dropped other retiring shards from the planner's targets, which made it drain them too: two commands then
moved the same slots. Their slots are now pinned. The cost is `--cancel`, for a command that was killed.

## Spares

An empty node takes the identity under which a peer addresses it, because it may be a member that has lost its disk. A stored spare is
known not to be one, so it now refuses unless that shard has claimed it. A claimed spare must still adopt: it draws a new ID at each start,
and the shard may have added its former one as a learner.
