# A lagging replica made one failure stop writes for seconds

**Found by** an independent tester (a model). Writes outran one replica's link, and killing the other stopped the shard for
8.8 s. One transaction of 186 MiB had a similar effect.

**Cause.** Nothing limited clients to the slower replica. An entry above `repl-backlog-size` was dropped once committed, so
that replica needed a snapshot.

**Fix.** Heavy writers wait while a responsive voter is over two windows behind. On every member, the backlog limit excludes
the entry at the log's middle byte, which is any entry larger than the rest together.

**Cost.** Heavy writers run at the slower voter's rate, and the backlog can hold one entry more.

**Light writers** were not limited by that, and 16 MiB take over 2 s below about 70 Mbit/s. Pacing all writes was built
(1d2f48c) and removed. It allowed half a voter's rate, but at least 2 MiB/s, while that voter's backlog exceeded 0.5 s of its rate.

| Load | Without pacing | With it |
|---|---|---|
| 16 writers of 1.3 MB/s, one link of 100 Mbit/s, and then a kill: the outage (one run each) | 6.9 s | 0.5 s |
| 400 writers with 15 MB/s in total, and reads of 0.3 s on one replica: a lone `INCR` | 0.1 s | 3.5 to 6.1 s |
| The same writers, and one link of 40 Mbit/s: a lone `INCR` | 0.04 s | 3.5 to 8.2 s |

An independent tester (a model) measured the last two rows. Small writes waited behind all parked bytes, and a voter's latency
looked like a limit of its rate. Exempting small writes would leave the others waiting for as long. Any rule that keeps a slow voter
close lets one slow member delay the shard, which is worse than an outage that needs a slow member and a failure.

**Why no policy removes it.** Let clients offer W bytes per second, and let replica B accept R < W. While C is healthy, the primary either
admits more than R or does not.

- If it does for t seconds, B lacks (W - R) t bytes. When C then fails, a write needs B's disk, and B's copy is of no use without the entries
  before it. When the primary fails instead, the same holds for its successor C. So writes wait for (W - R) t / R, or for a snapshot at rate R.
- If it does not, the same (W - R) t bytes wait in the clients, and writes are as late without any failure.

So only the time of the wait can be chosen. Acknowledging from a log with a gap would avoid it, but the write would then not survive the loss of
the primary.

**Tests.** `LaggingVoterCountsAsBackloggedUntilItCatchesUp`, `OneEntryBeyondTheBacklogLimitCausesNoSnapshot`, and
`CatchUpTest`. A [second attempt](../progress-deadlines.md#a-lagging-survivor) had the same result.

## The third attempt, which stays

The customer accepts that a slow voter limits the writers, so the wait moves there. `LagLimiter` differs from the first attempt in four ways.

- The bound is a whole second of the voter's rate, and must be exceeded for 400 ms of steady progress. So a voter that is only late, or has
  stalled, limits nothing.
- Within the bound, writers get the voter's whole rate. Only the excess is worked off at half of it.
- Heavy writers and transfers wait first, and a quarter of the bound is left to the others.
- The debt of a large entry is capped, so it delays others for at most half a second.

Three processes with one replica's link shaped, 8 s of load, and then a kill of the other replica. Single runs on a loaded machine:

| Link; writers | Served MB/s, before and now | Slowest lone `INCR`, s | Outage, s |
|---|---|---|---|
| 100 Mbit/s; 16 of 8 KB values | 21.0, 13.8 | 0.00, 0.05 | 5.7, **1.0** |
| 40 Mbit/s; 400 of 37 KB | 7.0, 5.5 | 0.01, 0.01 | 3.5, **1.2** |
| 40 Mbit/s; 400 of 4 KB | 14.8, 5.5 | 0.02, 0.95 | 16.4, **1.1** |

**Cost.** A shard that writes over 2 MiB/s runs at its slowest voter's rate, and at half of it while that voter catches up after a stop. The
on-sale's shards write less. `SlowVoterDelaysNoWrite` required the opposite, and four tests replace it. They require the voter's rate, and no
delay within it, during a catch-up, or beside a stall.

**What remains** follows from the argument above. Below 2 MiB/s, one nearly dead disk would stop the on-sale by itself. A voter that has been
down starts with a backlog, and blocking writers until it has caught up would turn every restart into an outage. During the first 2 s of a
slowdown to a sixth of the load, the backlog reached 2.6 s in the simulator.

A tester (a model) then found outages of 3.5 and 5.6 s on links of 24 and 40 Mbit/s. The minimum rate was added to what the voter's progress
earned, instead of being part of it (`LagLimiterTest`). Also, an append of about 400 ms counted as a stall. Only a gap of 2 s does now, because
a gap that followed the size of the last acknowledgement failed on mixed sizes. So a slow voter that stalls holds writers to 2 MiB/s for that long, and
`SlowVoterThatStallsLimitsNoWrite` waits 2.1 s instead of 0.6. The test's lowest rate shows the fix.

**A window of 1 KiB.** In seed 981018922 the survivor's log writes had failed until just before the other replica died. The expected failure `SmallWindowCatchUpTest` repeats that
with 2 s of writes at 256 KB/s and a disk latency of 10 ms. With a window of 8 or 64 KiB, the same run resumes within 2 s.
