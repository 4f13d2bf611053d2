# An emptied survivor confirmed the nodes that it had discarded

**Found by** a review of the design, and reproduced by an independent tester (both models). The three acknowledged writes on the old state while the present members served.

**Cause.** The empty node took its identity and log from the discarded nodes, and then was the third member that they needed.

**Fix.** A damaged voter recovers only from confirmed voters. Without a log it lists no member, so no flag on its disk is needed.

**Cost.** A lost disk while both other processes restart needs `slotkv shard recover`, which loses nothing. A survivor that starts with
a disk from before the recovery still confirms them, since that can equal a plain power loss.

**Tests.** `DiscardedNodeTest.EmptiedSurvivorConfirmsNoDiscardedNode`, and `BUG_EMPTY_NODE_TRUSTS_UNCONFIRMED_MEMBERS` in `models/discard.pml`.
