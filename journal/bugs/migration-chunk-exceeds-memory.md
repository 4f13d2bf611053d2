# One migration chunk exceeded the memory of its target

**Found by** an independent tester (a model). Clients created and deleted bitmaps of 8 MiB while the target was paused.
One small chunk then took it far beyond `maxmemory`, and the migration failed.

**Cause.** A write at a high offset takes a few bytes. The target checked its budget only after the whole chunk, and keeps deleted values
until they commit.

**Fix.** The source ends a chunk once it deletes about 4 MiB of strings that it has written. The target stops inside a chunk at the staging limit.
Counting every high offset instead would put only one `SETBIT` of an existing bitmap into each chunk.

**Cost.** The source decodes its whole backlog.

**Tests.** `BacklogOfTemporaryBitmapsFitsTheBudget` and `StagingStopsInsideAChunkThatExceedsTheLimit`.
