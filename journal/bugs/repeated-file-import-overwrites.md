# A repeated import of a file or pipe overwrote later writes

**Found by** an independent tester (a model), with `--replace`.

**Cause.** Except for an RDB file with a checksum, the inode and modification time identified a file. Each pipe, and each log or
snapshot that its server had written again, was a new source.

**Fix.** A digest of the bytes that were read identifies the source, so the CLI reads files before it consults the target. Other content
with the same path or replication ID is refused as uncertain, like a restarted server. All pipes share a few paths, so for them the path
counts only with `--replace`.

**Cost.** A resumed run spools the finished slots too, and a refusal follows the reading. New data at an old path needs `--restart`.

**Tests.** From `test_import_from_a_pipe_resumes_and_is_not_repeated` through `test_later_snapshot_is_no_new_source`.
