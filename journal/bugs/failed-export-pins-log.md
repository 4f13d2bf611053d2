# A failed export made the common log grow without a limit

**Found by** an independent tester (a model), with one corrupt byte in an idle node's write. It was a known issue for an unwritable directory.

**Cause.** The failure was only logged. An idle node writes no checkpoint, so its write pinned all later segments.

**Fix.** After a failed export the node writes a checkpoint from memory, whose failure `cluster check` reports. Its intact writes are also appended to the log again,
which needs no write to its directory. Dropping them instead was rejected: three unwritable directories would have lost acknowledged writes.

**Cost.** The log's format has [relocations](../../docs/internals/formats.md#exports). One reads the node's writes twice, and that node's own writes wait for it.
Each of its batches of 4 MiB delays one group commit. A relocated write takes up to 4 bytes more.

**First attempt.** One batch repeated all writes, so that a crash could not leave a part of them. That took up to 256 MiB of memory, and a longer log stayed pinned.
Now the writes are staged in many batches, and the last one switches to them.

**Tests.** `CommonLogTest.IdleNodeThatCannotExportDoesNotPinTheLog`, `UnwritableNodeWithALongLogDoesNotPinIt`, `RelocationThatFailsAtAnyOperationLosesNoWrite` and `CorruptWriteRequiresACheckpointThatReleasesIt`.
