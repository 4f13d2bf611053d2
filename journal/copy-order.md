# One order for the copies of a slot

## The problem

The planner compared copies by handoff epoch and origin, with six exceptions: seal positions, a survivor's progress in its jobs, the
highest decided job, the highest aborted epoch, superseded seals, and a new attempt beside a new primary's first write. Each was added for
one lost write, and the Spin model had no writes, terms or uncommitted entries, so it covered none. One loss remained: a deposed primary's
uncommitted abort counted as later than the next primary's seal.

All of them approximated one question: which of two copies was taken later in the slot's history?

## The decision

A copy's version is **(the slot's epoch on its owner, the term, the index in that owner's log)**, and the greatest version wins.

- An epoch names one shard's ownership. Every handoff and plan starts a higher one from a copy of the previous one.
- Within an epoch, Raft's election rule applies: a log with a greater (term, index) has every committed entry of a smaller one.
- A handoff's epoch is no longer compared. It names an ownership that may never have begun.

| Source of a survivor's position | Result |
|---|---|
| The end of its Raft log | The recovery appends to the log, and checkpoints would need a new field that survives repeated recoveries |
| A record that every entry updates | Costs every write |
| A record that each freeze and the first change of each term update | Chosen. Versions are compared only with seals, so no position between two freezes matters. On a tie, the owner's copy wins |

The record exists only once a shard has started a migration. A seal also carries its slots' epochs, as ranges.

## The model

`tests/unit/placement/recovery_model.cpp` enumerates histories and calls the real `decide_slot`. Extending the Spin model would have
checked a transcription of the planner. The planner now decides one slot from the reports, which made that possible.

| Steps | Lost quorums | States | Counterexample |
|---|---|---|---|
| 8 | 1 | 23,088,499 | None |
| 7 | 2 | 59,922,983 | None |
| 5 | 3 | 7,917,015 | None |
| 4 | 4 | 4,160,106 | None |

The unit tests run 6 steps with one loss, and 4 with two. The former rules are variants of the model's reports, not the former code:

| Variant | Counterexample |
|---|---|
| An abort follows every seal of its job (the open bug) | Start, uncommitted abort, write, seal, and the deposed primary survives |
| A handoff follows every seal | The same with an uncommitted handoff |
| An activated copy always wins | Write, seal, and a lagging member survives |
| Copies are ordered by their handoff's epoch | Seal, and a write after the freeze timeout |
| A new term's writes leave the position | An uncommitted freeze, and a write of the next primary |
| A recovery advances the position, or a partial plan does not | A lagging survivor wins, or loses its later writes |

The model has one slot, so it has no job whose slots differ in epoch. `lagging_survivor_test.cpp` has those.

## The simulation

`lagging_survivor_test.cpp` now writes throughout, cancels migrations, and lets deposed primaries survive. Before the plan it counts the keys
of every served, prepared and retained copy, and afterwards it requires every acknowledged one.

| Planner | Seeds, most from 932000000 | Seeds that lost writes |
|---|---|---|
| The former | 304 | 3, which lost 10, 41 and 101 writes |
| This one | 2,883 | 0 |

An earlier run on real processes had restored three old disks under load, and lost 70 writes with the plan's warning. It was not reproduced, so
its cause is unknown: those writes may have been in no surviving copy.

## What failed

- The first version broke ties by handoff epoch before origin. A source that had resumed writes and then released its copy in an interrupted
  plan lost to its own earlier seal. That needs six steps and two losses, and the model found it before any other test had run.
- The first oracle forgot a partial plan's writes once a later plan had lost them. If their disk returns, two copies conflict, and no
  order is right. The oracle now requires the warning there.
- The simulation's first oracle reported 3 of 602 seeds for one write each. The survivor had an attempt that never committed, and the
  acknowledgement belonged to its repetition under the next primary.

## Costs and limits

- A plan can prefer a copy to that of a shard that has lost nothing, if the copy comes from a later ownership. That needs old disks on
  a whole quorum.
- The model assumes that each recovery of a shard has a higher term than the earlier ones.
