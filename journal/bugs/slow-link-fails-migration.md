# A large element failed its migration on a slow link

**Found by** an independent tester (a model). A field of 40 MiB took over 10 s at 24 Mbit/s, and the job rolled back.

**Cause.** Only complete messages renewed the target's lease, and all waited behind that chunk.

**Fix.** A part of a message from a node of the source renews it too. The target's progress reports renew the source's.

**Cost.** None.

**Tests.** `PartsOfALargeChunkKeepTheJobAlive`.
