# A restart enlarged large strings

**Found by** an independent tester (a model). A rolling restart took a shard of 4 MiB strings from 88% to 109% of its serving memory.

**Cause.** Checkpoints, snapshots and migrations copy a string in pieces. Its buffer grows by 25% each time, and the rest stayed.

**Fix.** An empty write at offset 0 follows the last piece, and releases the spare capacity. Earlier versions apply it without effect,
so the format is unchanged. A checkpoint of an earlier version still loads with spare capacity.

**Test.** `SlotStreamTest.CopyOfALargeStringTakesNoMoreMemory`.

**Variant.** The next tester found that a rolled-back `APPEND` kept its capacity, so one refused transaction filled a primary. The undo
record now restores the capacity (`MemoryLimitsTest.RolledBackAppendKeepsNoMemory`).

**Migration.** That tester also migrated a string of 51 MiB with a staging limit of 56 MiB. The target checks its reservation before the last piece
releases the spare capacity, so the migration rolled back. From format version 3, an effect after each piece but the last reserves the
original's capacity, which is what the source has offered. The length stays that of the sent prefix, as forwarded partial writes assume. The effect is repeated
because the original can grow meanwhile (`test_large_string_that_fits_the_import_budget_migrates`).

**Open.** A target of format version 1 or 2 does not know that effect, so its migration still rolls back. No fix was attempted.
`LargeStringMigrationTest.FitsTheBudgetOfAnEarlierFormat` is expected to fail.

**Cost.** Each rolled-back write that enlarges a string's buffer copies the string twice: 30 ms at 32 MiB.
