# Three former members recovered an outdated shard

**Found by** a review of the design, and reproduced by an independent tester (both models). A replaced node ran empty, a second had been cut off since before the replacement, and
the third rebooted with an old disk. They served a sold seat as free.

**Cause.** These three report exactly what a power loss with one lost disk does, and that was to end without an operator.

**Fix.** It no longer does. A damaged voter counts only while every other voter's disk is verified. This replaces the wait of two
election timeouts for a present member.

**Cost.** A lost disk together with another member's reboot needs `slotkv shard recover`, which loses nothing if all three answer.

**Tests.** `ReplacedVotersTest.ThreeFormerVotersDoNotRecoverAnOutdatedShard`, and `BUG_COUNTS_EMPTY_VOTER` in `models/restart.pml`.
