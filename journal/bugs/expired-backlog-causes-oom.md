# Large batches of expiring keys outran their deletion

**Found by** an independent tester (a model). Two clients wrote 20,000 keys with `PX 200` in each `MSETEX`. After 7 s, other clients
got `OOM` beside 9 MiB of live keys.

**Cause.** A step deleted at most 4,096 keys or fields, however many its loop iteration had added.

**Fix.** The limit grows by the number of writes since the last step, so a step costs about as much as they did. Keys that a
migration or import publishes do not raise it. A step also ends after 32 MiB of log data, which long keys could exceed before.

**Tests.** `ExpiryReclaimerTest`. `BacklogShrinksWhileKeysAreAdded` had expected 4,096 deletions after 9,000 writes, which is the bug.
It now expects 9,512, and `PublishedKeysAreReclaimedInBoundedSteps` checks the limit of 4,096.
