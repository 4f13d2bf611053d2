# A lagging replica made one failure stop writes for seconds

**Found by** an independent tester (a model). Writes outran one replica's link, and killing the other stopped the shard for
8.8 s. One transaction of 186 MiB had a similar effect.

**Cause.** Nothing limited clients to the slower replica. An entry above `repl-backlog-size` was dropped once committed, so
that replica needed a snapshot.

**Fix.** Heavy writers wait while a responsive voter is over two windows behind. On every member, the backlog limit excludes
the entry at the log's middle byte, which is any entry larger than the rest together.

**Cost.** Heavy writers run at the slower voter's rate, and the backlog can hold one entry more.

**Remaining limit.** Light writers are not limited, and 16 MiB take over 2 s below about 70 Mbit/s. Pacing all writes was built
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
