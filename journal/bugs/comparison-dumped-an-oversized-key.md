# The comparison after a failover dumped a key that exceeded the target's limits

**Found by** a tester (a model), before the release.

**Symptom.** With a list of 30 MB and `allkeys-lru`, the new primary evicted up to 7,968 of 20,001 keys, also while the source was lost. With a `client-output-buffer-limit` of 16 MB,
it closed the connection, and the mirror retried without end.

**Cause.** [The comparison](manually-lifted-fence.md) read each key with `DUMP`, whose unsent reply counts against both limits.

**Fix.** It reads only the deadlines of a key whose `MEMORY USAGE` exceeds 256 KiB and either a quarter of the free memory or half the output limit. A server without those limits is compared as before.

**Cost.** The census has one digest for each bucket, so the bucket of such a key is compared only by its item count. After a manually lifted fence and a failover, the mirror then misses
a changed value in that bucket. Reading the value in pages would close that gap, and was not attempted. Without the permission for `MEMORY USAGE`, every key is still dumped.

**Test.** `test_comparison_after_a_failover_dumps_no_oversized_key`, with an expected failure for that gap.
