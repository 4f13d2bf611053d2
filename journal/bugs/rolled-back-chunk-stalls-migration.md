# A rolled-back chunk stalled a migration to an idle shard

**Found by** simulator seeds 610002551 and 610026739 on b204d86. The migration neither ended nor failed. It is a regression of the
[undo limit](undo-copies-fail-migration.md), and no release had it.

**Cause.** A chunk that exceeds the budget while memory is being freed is rolled back, and the source resends it. `ChunkStager` still counted its undo
bytes for the next log index. They exceeded the limit, so the target waited for the commit of an entry that only an unrelated write could create.

**Fix.** The stager has the savepoint, and its rollback also restores that count. No cost.

**Test.** `IdleTargetStagesAChunkThatItHasRolledBack`. The harness of the transfer tests cannot show it, because it gives a log index to a batch without effects.
