# Continuous backup without pauses

## Problem

A restore returned to the last full backup, so a `FLUSHALL` during an on-sale lost every order since. The targets were a newest
restorable time at most 2 s old, also with 80 ms to the cluster, and at most 10% more CPU time. No consumer may delay a write.

## Options

| Option | Verdict |
|---|---|
| Repeat the [paused cut](backup-cut.md) every second | It gives an exact order, but each pause lasts a round trip: 80 ms of every second |
| Hybrid logical clocks in log entries, votes and handoffs, and a feed from the log | It survives failovers without a copy. It changes the log format and every write, also without a consumer |
| Cut each shard's stream at the same shard time | It lacks the rules below, without which the checker finds partial transactions when clocks differ by 100 ms |
| **Mark each batch with its shard time, and close the cut under dependencies at the restore** | Chosen. The log format and the request path are unchanged |

Only the last was built.

## The cut

The streams already hold every dependency between shards:

| Effect | Needs on the other shard |
|---|---|
| An outcome in an outbox | The prepare, unless it was released |
| The application of an outcome | That outcome |
| The deletion of an outcome | Its application |
| The activation of a slot | The handoff |
| The deletion of the retained keys | The activation |

The restore starts each shard 5 s before the chosen time, and applies a batch once its dependencies hold. It stops when no shard
can advance. The effects of the starting states are checked at the end, so a wrong clock causes an error and no partial transaction.
The exception is a dependency on a shard that has had a forced recovery, which may have lost it. Pending commits and
unfinished handoffs are then resolved as in an ordinary backup.

At first only commits needed their prepare. An independent tester (a model) then restored orders without the holds that they had read
or watched, because a participant that only reads gets the outcome of an abort. If no batch has the prepare of such an outcome, it was
released earlier or follows the chosen time. The restore assumes the latter during the last 260 ms.

At first a dependency on a shard without a stream counted as satisfied, which is right only for a removed shard. A new shard is required from its
first handoff on the source's clock, so a shard with a slower clock could contribute its part of a transaction with the new one. A unit test shows
that, but no cluster run has. The restore now takes the removed shards from the index, and leaves out a transaction with any other absent shard.
Blocking only the last 260 ms was rejected, because it could leave out one part of a removed shard's last commit. The mirror was not affected: it
has no position while a peer of a transaction lacks a copy.

A mark follows every batch, and not every 100 ms. Coarser marks join a request and the reply to it into a cycle, so that leaving out
one interval would leave out all earlier ones under steady cross-shard traffic.

An ordinary backup took a slot between handoff and activation from the target's prepared copy. Without a pause, that can be the copy of an
earlier, revoked seal. Both kinds of backup now take the source's retained keys.

`--before` cannot be a time: a write and the `FLUSHALL` after it often have the same millisecond. The index stores the event's mark instead.
A proxy with stale routes can flush only some of a shard's slots, key by key. That was no event, so `--before` could include it. Such a flush now
sets and deletes a control record, which needs no new effect kind. A flush of none of a shard's slots has no effect, and so is no event.

## Retention

A new base is a second stream from the same primary, which is the code that a failover needs anyway. The follower could compact its
own files instead, and spare the cluster a copy. That was not built.

## Verification

`tests/faults/test_restored_prefixes.py` runs cross-shard transactions, migrations, failovers and a restart of the follower, with one shard's
clocks 100 ms ahead. It compares 16 or more restored states with the history. Each rule was removed in turn, for one run:

| Removed | That test | `causal_cut_test.cpp` |
|---|---|---|
| A commit needs its prepare | Partial transaction | Fails |
| An application needs its outcome | Partial transactions | Fails |
| A deletion needs the application | Passes | Fails |
| An activation needs the handoff | Passes | Fails |
| Retained keys outlast the activation | Passes | Fails |
| Pending commits are applied | Partial transactions | Not run |

I expected the first test to find all six, and wrote the unit test when it did not. An activation already waits for the source's clock,
so only a source that another dependency holds back breaks that rule. In a longer run with the same clocks, 88 of 102 restores ended
a shard early, and none violated the history.

## Measurements

```sh
python3 -m benchmarks.measure_continuous_backup --systems slotkv-fsync --shards 12 --shard-keys 200000
```

The on-sale load, on 9 server cores of a 32-core machine whose other cores and disk were busy. Runs of 4 or 5 s alternate, and exclude the
first copy. Each cell has the median and range of three runs, but the last row is one run.

| Load | CPU µs per operation | With a follower | Highest age, ms |
|---|---|---|---|
| 12 shards, 150,000/s, `fsync` | 19.4 (19.4-20.6) | 20.5 (19.3-20.8) | 343 (304-360) |
| The same, `replicated`, 80 ms to the cluster | 17.6 (15.4-18.8) | 16.4 (16.0-16.9) | 381 (376-405) |
| 6 shards, 60,000/s, cross-shard checkouts, `replicated` | 24.2 (23.4-24.8) | 24.1 (23.6-25.2) | 300 (288-300) |
| 120 shards, 48,000/s, `replicated` | 82.9 | 87.0 | 352 |

The cost is at most 6% in the medians, and within the noise. The p99 of checkouts varied from 3 to 150 ms without a follower, so these runs
say nothing about it. The kernel had no `netem`, so the 80 ms are a sleep before each `send` of the follower, which omits TCP's window.
At 120 shards the follower used a fifth of a core and 340 MB.

## What remains

Each change of a primary leaves a gap until the shard is copied again. The follower learns the new primary from one node, so if that node
is silent too, the gap grows by its timeout: 3.6 s were measured. A restart at 120 small shards took 6.7 s with `--parallel 4`.
A feed from the log would close these gaps.
