# A failed export made the common log grow without a limit

**Found by** an independent tester (a model), with one corrupt byte in an idle node's write. It was a known issue for an unwritable directory.

**Cause.** The failure was only logged. An idle node writes no checkpoint, so its write pinned all later segments.

**Fix.** After a failed export the node writes a checkpoint from memory, whose failure `cluster check` reports. Its intact writes are also appended to the log again,
which needs no write to its directory. Dropping them instead was rejected: three unwritable directories would have lost acknowledged writes.

**Cost.** The log's format has [relocations](../../docs/internals/formats.md#exports). One holds up to 256 MiB in memory and delays the next group commit.
A node with more than that in the log and an unwritable directory still pins it.

**Tests.** `CommonLogTest.IdleNodeThatCannotExportDoesNotPinTheLog` and `CorruptWriteRequiresACheckpointThatReleasesIt`.
