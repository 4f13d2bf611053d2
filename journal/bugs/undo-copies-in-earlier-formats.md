# Undo copies fail a migration to a shard of format 1 or 2 (open)

**Found by** an independent tester (a model). This is the remainder of [the bug that format 3 fixes](undo-copies-fail-migration.md).

**Cause.** Such a target cannot record an offset inside a chunk, because a primary of an earlier release would ignore it. It applies each
chunk whole, and the undo copies of one chunk can exceed the import budget. It also gets no enlarged chunks, so many writers can outrun the stream.

**Fix left to try.** None was attempted. Let the source record the undo bytes of the effects that it forwards, and end a chunk for such a target at
a few MiB of them, as it does for discarded strings. That needs no format change, and would make enlarged chunks safe.

**Test.** `EarlierFormatUndoCopyTest.BacklogFitsTheBudget` is expected to fail for both formats.
