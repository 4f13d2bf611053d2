# Rebalancing, and operations that can be interrupted

## Problem

One event's hash tags can land on one shard while the others idle. Slots must move off it during the
on-sale, and the operator's terminal may die at any moment.

## No plan is stored

A plan in a file or in the cluster can disagree with the cluster after a failover or a second operator.
Instead each attempt reads the nodes and derives the next step, and every server-side step is
idempotent. A repeated `rebalance` waits for running jobs and plans again. By slot count that wastes
nothing: growing from 3 to 4 shards moves 4,096 slots whether or not it is interrupted halfway
(`PlannerTest.FinishesAnInterruptedPlan`). The cost is that `--keep-together` must be passed each time.

## The planner

The heaviest shard gives to the lightest, first-fit decreasing, up to the smaller of its surplus and
the other's deficit. If nothing fits, its lightest unit moves, provided that the two end closer
together. That rule isolates a slot that alone exceeds the mean. Ties go by slot number, so equal
weights move as ranges and `CLUSTER SLOTS` stays short. On ten seeded inputs with Zipf weights and up
to 121 shards, the heaviest shard ends within the 5% tolerance of the lower bound, and a second plan is
empty.

## Which quantity to balance

`python3 -m benchmarks.measure_rebalance`: 300 slots with Zipf 0.9 traffic on the first of two shards,
one core for each shard. Other work kept the 32-core machine at a load of 80 to 150. The first two rows
were run alternately.

| `--by` | Operations in progress | Slots moved | Thousand operations/s, before → after |
|---|---|---|---|
| `memory` | 4,096 | 122 to 124 | 447 → 460, 428 → 465, 475 → 497 |
| `load` | 4,096 | 68 | 390 → 500, 421 → 543, 468 → 533 |
| `load` | 16,384 | 66 | 467 → 634, 442 → 624, 471 → 687 |

By slot count this cluster is already even, so nothing would move.

The gain is 1.4x, not the expected 2x. The first guess was a saturated generator, but it used 0.5 to
0.7 of its core. The second was a closed loop limited by latency: four times the concurrency raised the
gain from 1.14-1.29x to 1.36-1.46x. What remains is that the servers get 1.7 of their 2 cores, and
that operations per server CPU-second fall from about 480,000 to 380,000. Smaller batches and
contention with the other work are candidates; neither was isolated.

## At 130 shards

With 1.2 million keys and a checked on-sale at 30,000 operations/s, on the same busy machine: adding 10
shards to 120 took 2.1 s, moving 1,260 slots in 231 jobs took 5.6 s, and removing a shard took 4.8 s.
There was no violation and no election. Checkout p99 was 307 ms at that machine load.

The tool, not the servers, set that pace: it polls its jobs one after another, and a pass took 1.7 s.
Polling the shards concurrently is the next step if larger clusters need it.

## Mistakes found on the way

- `replace-node` needed an old node to name, but a forced recovery drops the dead members. Hence
  `replace-node --shard`.
- `local start` connected to its ports at once and compared process IDs afterwards. With another
  program on a port, that sent it the password and waited 3 s for a reply. It now waits for the PID
  file, which a server writes after binding.
- A tombstone that the tool merges into the map would race with a migration to that shard. The removal
  is an entry in the shard's own log, after which the shard refuses incoming jobs.

## Spreading a hot event in build 2df0a55

`python3 -m benchmarks.measure_rebalance` runs a checked, closed-loop on-sale on 300 slots of one
shard, then rebalances by load onto a second shard. Each shard's three nodes share one core. These are
the median (range) of three runs of build 2df0a55 with `--generator-cores 2-4`, on an idle 32-core AMD EPYC
virtual machine. One run gained nothing.

| | Thousand operations/s | Server cores busy |
|---|---|---|
| Before | 536 (515-558) | 0.99 (0.98-0.99) |
| The 5 s in which 66 slots (about 50 MB) moved, in 4.0 to 4.1 s | 479 (359-542) | 1.15 (1.14-1.15) |
| After | 758 (493-805) | 1.95 (1.82-1.95) |

## Details as of 0.4.0: rebalancing

```sh
slotkv cluster rebalance --seed host1:7000 --by load --keep-together 100-199,512 --dry-run
```

| `--by` | Evens out | Default `--tolerance` |
|---|---|---|
| `slots` | Slot counts | 0% |
| `memory` | Bytes of keys and values | 5% |
| `load` | Key accesses per second on all nodes, sampled for `--sample-seconds` (5). A write counts three times, since three nodes apply it | 5% |

Nothing moves while every shard is within the tolerance of the mean. The heaviest slots move first. A
slot is never split, so one hash tag is limited to the throughput of one shard. By `load`, slots with 15% of their shard's load
first move apart, and a shard that then has 75% of its load in such slots keeps its other ones.

A slot group moves in one step or not at all. `--keep-together` treats a further set of
slots like that for one run, and joins it if it is split.

The command needs a primary in every shard, and first waits for running migrations. A job has at most
128 slots, 64 MB and an eighth of the import budget, unless a single slot or set is larger. A shard
takes part in at most four jobs at once. A job that rolls back is started up to six times. Reserved
slots stay where they are, and a slot with an open import fails its job.
