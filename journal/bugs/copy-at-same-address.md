# A member and its copy at the same address both voted

**Found by** a review of the design, and reproduced by an independent tester (both models). A copy of a directory recovered behind the member's floating address and acknowledged
writes. The original, still running or restarted with its marker, then formed a quorum without them.

**Cause.** A marker proves only that no later process ran on its host, and only a new address began a new address epoch.

**Fix.** Every recovery claims an epoch, and a process that learns of a later one recovers again. The claim follows a first round of
sufficient reports. Claiming at the start would let an emptied former member displace a running one. The epoch's lower half changes
only with the address, so the marker still exposes a copy from before a reboot. Votes carry the epochs, because a learner's claim
reaches only two voters.

**Cost.** A recovery takes a second round of probes and a sync on each voter. It needs format version 3.

**Tests.** `SharedAddressTest`, `LearnerRecoveryTest.VoterThatMissedTheRecoveryOfACopyDoesNotPromoteTheOriginal`, and
`BUG_KEEPS_EPOCH_AT_SAME_ADDRESS` in `models/copies.pml`.
