# A reset during a replacement beside a dead voter stopped the shard

**Found by** the simulator (seed 981015402 of 0.4.0), and by an independent tester (a model) on real processes. A test of each member's
reset after each log entry of the replacement then failed in 32 of 72 cases.

**Cause.** The entry that exchanges the roles dropped the suspension. Until the next one was committed, a rebooted node needed the dead voter.

**Fix.** That entry continues the suspension under a new ID, so the former and the new voters each have their own survivor.

| Option | Verdict |
|---|---|
| Keep the ID | Safe, but if the primary resets, the former voters need the old member as their survivor and the new voters need the new one |
| Let the two members of the replacement count as one survivor | If one of them resets, the other's proposal makes the reset one required |
| A new ID, for which each member proposes itself | Only the reset primary may have the entry |
| The same, and a recovering node that sees two suspensions proposes for both | Chosen |

The primary also replaces witnesses in one entry now, instead of lifting the suspension first. It does so if the replacement has left them
on a voter's host or in one zone.

Two cases remained, in which the new voter had not yet passed its [membership check](../discarded-nodes.md) when the only confirmed
member reset. So a confirmed primary promotes a learner only once that is confirmed too.

**Cost.** One byte in each acknowledgement of format 5. A small shard's replacement can take one gossip round longer.

**Tests.** `ReplacementBesideDeadVoterTest`, and `RENEW_SUSPENSION` and `SWAP_BESIDE_SUSPENDED` in `models/restart.pml`. The latter found
[another bug](lost-vote-of-new-member.md).
