# LMOVE between shards copied a long list for each element

**Found by** an independent tester (a model), also in 0.4.0. With 22,000 jobs in the source and the destination's shard as the decider, six workers
moved 58 jobs/s, and each job wrote 5.7 MB.

**Cause.** The choice of the decider ignored sizes.

**Fix.** `LargeKeyTable` remembers each export of 16 KiB or more for 10 s, and the largest such key of a request selects its decider, unless its
hottest key is a counter. The tester's script now moves 760 jobs/s, with 12 KB each.

**Cost.** The running requests copy the key again when its entry expires. Of two large keys, the smaller is still copied.

**Test.** `ShardOfALargeKeyDecides`.
