# A lagging replica made one failure stop writes for seconds

**Found by** an independent tester (a model). Writes outran one replica's link, and killing the other stopped the shard for
8.8 s. One transaction of 186 MiB had a similar effect.

**Cause.** Nothing limited clients to the slower replica. An entry above `repl-backlog-size` was dropped once committed, so
that replica needed a snapshot.

**Fix.** Heavy writers wait while a responsive voter is over two windows behind. On every member, the backlog limit excludes
the entry at the log's middle byte, which is any entry larger than the rest together.

**Second find.** Many light writers were not limited, and 16 MiB take over 2 s below about 70 Mbit/s. `CatchUpPacer` now slows all
writes to half a voter's rate while its backlog exceeds 0.5 s of that rate. With 16 writers of 1.3 MB/s each and a link of
100 Mbit/s, the outage fell from 6.9 s to 0.5 s (one run each, on a loaded machine).

Stopping all writes above a limit was rejected: one paused, busy or returning replica would then stop the shard, which is worse
than an outage that needs two faults. So a stalled voter delays nothing, and pacing leaves 2 MiB/s, which is more than a shard of
the on-sale writes.

**Cost.** Sustained writes run at the slower voter's rate, and the backlog can hold one entry more. A voter below 2 MiB/s still
falls behind (`WritesResumeSoonBesideAVoterBelowTheMinimumRate` is expected to fail).
Pacing starts after 0.6 s, and the backlog of that interval takes seconds to drain.

**Tests.** `LaggingVoterCountsAsBackloggedUntilItCatchesUp`, `OneEntryBeyondTheBacklogLimitCausesNoSnapshot` and `CatchUpTest`.
