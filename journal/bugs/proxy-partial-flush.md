# A proxied `FLUSHALL` denied a partial flush, or flushed twice

**Found by** an independent tester (a model). It answered `CLUSTERDOWN` after emptying a shard. During a handoff, it deleted
a key that was written after that key had been flushed.

**Cause.** One shard's error became the reply. For a slot that had moved, the whole command was repeated on the new owner.

**Fix.** An operation with effects answers `UNKNOWN` once any shard may have applied it, as does `CONFIG SET`. `CLUSTER
EMPTYSLOTS` names the slots that are still to be flushed. Cost: beside newer keys it deletes one key at a time, within a
transaction's limits, beyond which the reply is `UNKNOWN`.

**Test.** `PartialFlushAnswersUnknown` and `FlushEmptiesEachSlotOnceWhileOneMoves` in
`tests/unit/proxy/cluster_operation_test.cpp`.
