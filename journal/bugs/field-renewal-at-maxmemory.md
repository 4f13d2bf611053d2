# At `maxmemory`, renewing a hash field's deadline got `OOM`

**Found by** an independent tester (a model). On a full shard, 2% of the `HEXPIRE` calls on a large hash failed, so holds could not
be renewed.

**Cause.** The field moves in the B+ tree of deadlines, and the split of a node counted as growth.

**Fix.** A change of an existing deadline is exempt, as a removal is. The tree's size stays bounded by the number of its fields.

**Test.** `MemoryLimitsTest.FullShardChangesTheDeadlinesOfFields`.
