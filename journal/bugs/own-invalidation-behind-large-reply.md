# A large reply delayed the invalidation of a client's own write

**Found by** an independent tester (a model). On a primary, node-redis read the old value after each write that shared its batch with a
read of 200 KB.

**Cause.** The invalidation followed all replies that a commit released, and the client acted on `+OK` several socket reads earlier.

**Fix.** `TrackedReplyReleaser` inserts a copy of the pending invalidations before the reply that would put more than 1 KiB, or more than
their own size, between them and the reply to a write.

**Cost.** Such a pipeline gets an invalidation several times. The copies at most double its output.

**Test.** `OwnWriteTest.InvalidationPrecedesALargeReplyOnANode`.
