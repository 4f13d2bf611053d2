# A feed kept a gap of the shard that had used its address before

**Found by** an independent tester (a model), by reading.

**Cause.** A feed remembered the position of its last discarded batch without the shard. For another shard at that address it then covered no
entry below that position, which could close the proxy's subscribers needlessly.

**Fix.** The position applies only to batches of its own shard. No cost.

**Test.** `DiscardedBatchLeavesNoGapInTheNextShardOfItsFeed`.
