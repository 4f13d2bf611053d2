# A new member's lost vote could elect a second primary in one term

**Found by** Spin, when `models/restart.pml` first combined a replacement with a suspension. It has the same counterexample with the rule
of 0.4.0, in which the exchange of roles ends the suspension. It was not seen on real processes.

**Cause.** The suspended voter campaigns with the exchange uncommitted, and gets the new member's vote. That member resets with an old
disk, and skips the candidate, because every quorum of the former voters includes the survivor, which knows the new epoch. The exchange
commits. The candidate learns that from a refusal, no longer needs the former voters, and wins with the lost vote. The new member can
vote again in that term.

**Fix.** A candidate whose committed membership changes discards its votes and requests them again. Sending the epochs with the refusal
would not suffice, because a replica can know a commit without the leader's epochs.

**Cost.** One round trip in such an election.

**Tests.** `CommittedSwapTest.CandidateRequestsTheVotesAgain`, and `BUG_KEEPS_VOTES_OF_FORMER_QUORUM` in the model. With the fix, Spin
finds no error for a restart of any of the four nodes, in 7.5 to 8.1 million states each.
