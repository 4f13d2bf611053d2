# A failed sync left a gap in the log, and lost a migrated slot

**Found by** a code review, and reproduced by an independent tester (a model). Under `durability replicated`, one `fdatasync` failed on each member of a
migration's target. The migration succeeded. After a power loss the target's log ended before it, and the source had deleted the keys.

**Cause.** Linux marks the pages of a failed sync clean, and reports the error once. The retry wrote only the last batch again, although the sync had covered all
batches since the previous one. A node that restarted in a running server synced through a new descriptor, which cannot see a reported error.

**Fix.** `SegmentWriter` does every sync of the log. After a failure it reads all unsynced batches back, verifies their digests and writes them again at once.
If the page cache has evicted one, all writes fail until each node has exported its entries or written a checkpoint from memory, and the log then starts after the gap.
A checkpoint no longer waits for entries that cannot be written: it replaces the written log.

The other syncs were checked. Checkpoints, entry files and prewritten segments are discarded after a failure, state files are rewritten whole, and with `fsync`
only the failed batch is unsynced.

**Cost.** One uncontended mutex for each group commit. A failed sync reads and writes the unsynced log once.

**Tests.** `FailedSyncTest.*` and `FreeSpaceTest.CheckpointReplacesTheEntriesThatCannotBeWritten`.
