# Under an agent, a stalled data disk was not reported

**Found by** an independent tester (a model). `cluster check` passed for 30 s. The shard then stopped when its primary died,
because that replica could not store a vote.

**Cause.** The health monitor saw only the node's own requests, which the shared log completed. It did not see the flush that
copies those entries to the node's directory.

**Fix.** The monitor also reports the duration of that flush. The node keeps using the shared log meanwhile.

**Cost.** None.

**Tests.** `SharedLogClientTest.ReportsAStalledFlushWhileSharedWritesSucceed` and
`ObservedDiskQueueTest.ReportsAStalledFlushOfSharedEntries`.
