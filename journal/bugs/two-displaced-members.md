# Copies of two running members formed a second quorum

**Found by** a review of the design, and reproduced by an independent tester (both models). Both sides of a partition acknowledged writes, and afterwards neither served.

**Cause.** Each copy took the other's answer as that member's promise to ignore its original.

**Fix.** A moved voter recovers only while no other voter does, unless `rejoin-seed` asserts that the originals have stopped. The
manual already required that setting for a moved cluster, so that procedure is unchanged.

**Cost.** A move beside another member's move or reboot waits for the setting. Two copies at their originals' addresses cannot be told
from a power loss of two machines, and stay in the fault model as two old disks.

**Tests.** `CopiedDiskTest.CopiesOfTwoRunningMembersNeitherServeNorDisplaceThem`, `AddressChangeTest.SeveralMovedMembersNeedOneSeed`, and
`BUG_MOVES_BESIDE_RECOVERING_VOTER` in `models/copies.pml`.
