# Temporary bitmaps kept a migration from finishing

**Found by** an independent tester (a model). Two connections pipelined `SETBIT` at a high offset and `DEL` in a migrating slot.

**Cause.** Backpressure counted encoded bytes, and such a write has only a few. The backlog never emptied, so no key was copied.

**Fix.** The zeros that a write adds count when heavy writers and writes are recognized. The strings that a chunk writes and deletes add to its stream's debt.

**Cost.** Such writers wait while any stream is behind. A write at an offset of 1 KiB or more looks up its key once more.

**Test.** `test_migration_finishes_beside_temporary_bitmaps`.
