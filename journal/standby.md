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
causes a full comparison, and `promote` refuses the target until then. For slotkv, the recovery epochs and the number of removed shards
do the same.

A mirror that starts on a fenced target with another identity than its own changes that identity: it sets `read-only` again, or runs
`CONFIG REWRITE`, whose calls Redis counts. Otherwise `promote` could replay the position of an earlier directory over newer values.

A planned switch cannot end when `read-only` has reached all shards: a decider whose own part only reads can still commit an earlier
prepare. It also waits until no prepare has effects, and no import is committing.

A killed mirror's unread commands could overwrite later values. Each new connection first closes the earlier ones, and a promoted
cluster refuses the mirror's client name.

## Verification

`tests/faults/test_promoted_prefixes.py` uses the checker of the continuous backup. Under cross-shard transactions, with one shard's clocks
100 ms ahead, it restarts the mirror and the primaries of both sides, migrates slots on both sides, kills the mirror and promotes.
Three rules were removed in turn, for one run each:

| Removed | Result |
|---|---|
| Pending commits are applied | That test finds a partial transaction |
| `promote` repeats the redo log | `test_mirror.py` finds half of a transaction |
| Slots between handoff and activation are read from the retained keys | Not detected: no promotion fell into that interval |

No test covers a failover or resharding of a Redis cluster, added or removed shards, a forced recovery, or a value over 64 MiB.

## Measurements

```sh
python3 -m benchmarks.measure_mirror --systems slotkv-fsync --shards 12 --shard-keys 200000 --server-cores 20-25 --generator-cores 26-31
```

The on-sale load at 150,000 operations/s, three runs of 5 s for each row, in sequence and not alternating. The mirror, the nine nodes of the
standby and the generators share six cores. The lag is the age of the newest position that the standby has applied, sampled every 10 ms.

| Version | Lag p50, ms | Lag p99, ms | Promotion, s |
|---|---|---|---|
| One thread, `std::unordered_map` | 662-1,286 | 1,051-2,107 | 0.40-0.59 |
| Four encoder threads, flat hash tables, and the feed advances while the target applies | 185-335 | 474-656 | 0.18-0.25 |
| The same, with a sleep of 80 ms before each read of a stream | 446-602 | 722-1,055 | 0.18-0.39 |

The three changes were not measured separately. Before them, a position of 36,000 keys took 105 ms to advance, 150 ms to encode, 55 ms to
log and 130 ms to apply. At 3 shards and 37,500 operations/s, the first version had a p99 of 74 and 108 ms, in windows that included the
load's start. The first copy took 7 to 10 s.

The promotion meets its target, and the lag misses it at this load. Higher rates were not measured. The mirror applies all shards'
effects on one thread, so they probably need a thread for each shard, and elements instead of whole
values. The lag of a Redis target was not measured.
