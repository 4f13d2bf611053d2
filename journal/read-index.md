# Replica listings without a commit

Every `DBSIZE`, `SCAN` and `RANDOMKEY` on a replica waited for a new log entry and its disk syncs. The
entry served two purposes, and only one needs the log.

| Need | What suffices |
|---|---|
| List no slot that has left | The primary's commit position, read after the request arrived. A handoff commits before the target learns of it |
| List no expired key, and hide no renewed one | A committed time, but only if the result includes a key whose deadline lies between the last applied entry and the present |

The first needs no quorum round either: the asking replica and the primary are a majority of three.

## Options

| Option | Verdict |
|---|---|
| A lease, so that the replica need not ask | No wait at all, but slot ownership would depend on clock rates, and a count could miss an acknowledged write |
| Hide keys by the primary's reported time | A successor whose clock is behind would revive them |
| The primary decides whether an entry is needed | No new message, but under the on-sale some key is always due, so every `SCAN` would still commit |
| Run the later requests during the wait | Replies are ordered, and each must see a state at least as new as the one before. It could hide only their 30 µs of work |
| Two kinds of barrier, chosen by the replica | Chosen |

The new request is never repeated. If it stays unanswered, the barrier becomes one of the old kind. That one
rule covers loss, failover, learners and a primary of the previous version.

## Measurements

Elapsed µs for a pipeline of 100 replica reads, with default durability. Old and new alternated three times
on separate cores of a busy machine. "While keys expire" is one key every 2 ms.

| One of the reads is | Old | New |
|---|---|---|
| An ordinary `GET` | 176 (147-184) | 160 (136-183) |
| `DBSIZE` | 1,218 (934-1,285) | 345 (307-400) |
| `SCAN` | 1,021 (897-1,335) | 379 (270-715) |
| `RANDOMKEY` | 910 (905-1,490) | 351 (267-642) |
| `DBSIZE` while keys expire | 1,284 (988-1,554) | 422 (400-1,774) |
| `SCAN` while keys expire | 1,437 (852-2,346) | 335 (273-746) |
| A `GET` of a just-expired key | 364 (232-456) | 356 (240-771) |

The last row cannot gain: its key is in doubt. In a pipeline of 10,000, `DBSIZE` went from 54 to 37 µs per
100 reads, against 30 without a barrier.

A wrong guess: `DBSIZE` first chose the log entry whenever a key awaited reclaiming, and gained nothing
while keys expired (717 against 674 µs, one run). A key that is known to be expired is not in doubt.

Random faults found a seeded read index without the quorum and first-commit checks only at seed 1,422, so a
scripted test covers a deposed primary with a learner.
