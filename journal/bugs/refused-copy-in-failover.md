# A refused copy stopped a shard during a failover

**Found by** a review of the design, and reproduced by an independent tester (both models). Two healthy members acknowledged no write until the dead primary returned.

**Cause.** A voter without a primary accepted any claim. The displaced original and the copy then both needed the dead voter.

**Fix.** A moved node marks its claim as tentative. A voter leaves such a claim to the next primary, unless no election is possible
without the moved member.

**Test.** `CopiedDiskTest.RepeatedClaimDoesNotDisturbAnElection`.
