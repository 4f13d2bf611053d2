# A lagging replica made one failure stop writes for seconds

**Found by** an independent tester (a model). Writes outran one replica's link, and killing the other stopped the shard for
8.8 s. One transaction of 186 MiB had a similar effect.

**Cause.** Nothing limited clients to the slower replica. An entry above `repl-backlog-size` was dropped once committed, so
that replica needed a snapshot.

**Fix.** Heavy writers wait while a responsive voter is over two windows behind. On every member, the backlog limit excludes
the entry at the log's middle byte, which is any entry larger than the rest together.

**Cost.** Heavy writers run at the slower voter's rate, and the backlog can hold one entry more. Light writers are not
limited, and 16 MiB take over 2 s below about 70 Mbit/s.

**Tests.** `LaggingVoterCountsAsBackloggedUntilItCatchesUp` and `OneEntryBeyondTheBacklogLimitCausesNoSnapshot`.
