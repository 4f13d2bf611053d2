# Elections did not finish with very slow syncs

**Found by** an independent tester (a model). The suspicion was about syncs of 900 ms. In simulation those elected a primary,
but syncs of 2.5 s elected none within 20 s.

**Cause.** A campaign lasted four timeouts at most, which is 1.8 s.

**Fix.** A repeated campaign also allows for twice the duration of the last sync.

**Cost.** A split vote on slow disks is repeated later.

**Tests.** `ElectionsFinishHoweverSlowEachSyncIs`.
