# A standby, and the way back to Redis

## Problem

A cut-over could not be reversed without losing the new orders, and the loss of a region meant a restore. The targets were a lag of
400 ms at p99 and a promotion in 5 s. No consumer may delay a write.

## Options

| Question | Chosen | Not built |
|---|---|---|
| What is sent? | The whole values of the changed keys, from a copy of the cluster in the CLI's memory | Effects as commands. They are physical, cannot be repeated after a lost reply, and a rename can span the target's shards |
| How is a position atomic? | A redo log of one position in the mirror's directory, which `promote` repeats | Staging in the standby's shards, which changes the server and does nothing for Redis |
| What follows a new copy of a shard, a migration or `FLUSHALL`? | One rule: compare the affected slots with a digest of each key that the target has | A translation of each structural effect |
| How does the mirror pass the fence of Redis? | `MULTI`, `CONFIG SET`, `EVAL`, `CONFIG SET`, `EXEC`. A script meets the fence only when it runs | `REPLICAOF`, which a cluster refuses. ACLs, which need another fence than the import's |
| How does slotkv refuse writers? | The cluster setting `read-only`, with an exception for the mirror's client name | A role for each user, which needs passwords and a reload on every host |

The positions are those of the [continuous backup](continuous-backup.md). The mirror applies the pending commits and unfinished handoffs
as an open batch, reads the changed keys, and rolls that batch back.

Redis can lose acknowledged writes. So the state records each primary's run ID, replication ID, eviction count and slots. Any change
causes a full comparison, and `promote` refuses the target until then.

A planned switch cannot end when `read-only` has reached all shards: a decider whose own part only reads can still commit an earlier
prepare. It also waits until no prepare has effects.

A killed mirror's unread commands could overwrite later values. Each new connection first closes the earlier ones, and a promoted
cluster refuses the mirror's client name.
