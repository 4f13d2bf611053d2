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

## Details as of 0.4.0: replica barriers

Some replica reads wait for a barrier. One barrier covers every request that arrived before it, on all
connections.

| Barrier | Needed by | Cost | The replica then has |
|---|---|---|---|
| Read index | `DBSIZE`, `SCAN`, `KEYS`, `RANDOMKEY` and the other keyspace-wide commands, which must not list a slot that has left. Also a key whose deadline lies between the replica's time and an upper bound of the primary's | One round trip to the primary | All that was committed before the request |
| Log entry | A result that includes a key whose deadline lies between the last applied entry and the replica's time, or the time that the read index reported | One commit | The primary's present time, committed, so the key is expired or renewed for good |

The read index needs no quorum round: the asking replica and the primary are a majority of three voters, and
both were in the primary's term after the request arrived. A learner, a replica among more than three voters
and one whose request stays unanswered for a heartbeat interval and two round trips use a log entry instead.

A read waits for its barrier for `--unavailable-timeout-ms`. While the primary has been heard within that time, it waits
up to `--replica-read-timeout-ms`, because a redirect would only add to the load that delays the barrier.

After a barrier, the upper bound is the time that the primary sent with it, so keyspace-wide commands depend on
no clock of the replica. For other reads, each heartbeat echoes the replica's last clock readings with the shard
time at which they arrived. The bound is the later of:

- that time, plus 1.25 times what the faster of the replica's two clocks has counted since. This holds at any
  message delay.
- the primary's last reported time, plus a round trip and 125 ms. This holds even with frozen clocks, while
  heartbeats arrive on time.

So only reads in about the last 125 ms of a key's life wait. After a restart, or a gap of 250 ms in its clock
readings, a replica has no bound for up to two heartbeats, and takes a barrier for every key with a deadline.

`TIME` and a remaining time to live use the replica's estimate of the present. Once the echoed readings are 375 ms old, or its two clocks
differ by 80 ms about their age, they take a read index and use the time that it reports.
