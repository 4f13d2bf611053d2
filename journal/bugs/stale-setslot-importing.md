# SETSLOT IMPORTING that named a former owner had no reply beside other migrations

**Found by** an independent tester (a model), on real processes. The command waited while other slots arrived from the named shard.

**Cause.** A shard ignores a request for a slot that it does not own, and each part of its large chunks renewed the request's lease.
Only an import's request ended when the slot's owner changed.

**Fix.** A manual request fails once the map names another owner. Its lease is still renewed, since a real offer can wait behind a chunk.

**Test.** `StalledChunkTest.PartsOfALargeChunkKeepNoRequestForAMovedSlotAlive`.
