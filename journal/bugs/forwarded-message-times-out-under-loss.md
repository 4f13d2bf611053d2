# A replica's PUBLISH timed out under moderate loss

**Found by** a review of tests (by a model). `ReplicaForwardsAPipelineOnceAndInOrderOverALossyNetwork` failed with 3 of 18 other seeds.

**Cause.** The test was right, and no answer was wrong: the client got `UNKNOWN`. A replica repeated its request every 200 ms, so it had five
attempts within the unavailable timeout. With a fifth of the messages lost in each direction, all five fail for 0.6% of the requests.

**Fix.** It repeats a request below 64 KiB every 50 ms. The test failed with 2 of 40 seeds before, and with none of 300 afterwards.

**Cost.** While a commit takes over 50 ms, a replica sends up to 1.3 MB/s of duplicates, which the primary discards.

**Test.** `ReplicaForwardsAMessageOnceAfterTenConsecutiveLosses`.
