# A member that moved without a log waited with the wrong advice

**Found by** the simulator. A replica moved right after its shard's founding, and the primary then lost its disk. The replica stayed at "waiting for a
membership that includes this node", and the shard waited for it. The message only advised to empty it, which would have been a second lost disk.

**Cause.** A node stores its identity at the founder's vote request, but addresses and the cluster ID only with the log. So it knows no peer, no peer knows its
address, and `rejoin-seed` has no effect.

**Fix.** A node that knows no membership says to restart it at its former address. The simulator's operator does that.

A [review](../review-changed-tests-and-models.md) judged that step too wide: it followed the message alone, so it would also have repaired a node that had wrongly
lost its log. The simulated machine now records its own disk writes and moves. The operator acts only if the node has never stored an entry or a checkpoint,
and the membership has exactly the address from which it has moved (`WithAStoredLogIsNotEligibleForItsFormerAddress`).

**Rejected.** Letting it contact a seed: without a membership it cannot tell that it has moved, so it would bypass the
[rule for moved members](two-displaced-members.md).

An independent tester (a model) saw the same message, and "a copy of a member", on spares that had exchanged addresses with a member. Such a spare is taken for
that member with a lost disk, and the two compete for the identity. The shard stays whole, and the node that loses must be emptied. Both messages now say so.

**Test.** `MovedMemberTest.WithoutALogNamesTheStepThatRecoversIt`.

**Open.** `test_member_and_spare_can_exchange_addresses` shows the spare's case, and is expected to fail. Left to try: a stored spare that
adopts no other identity. It was not built: a member's emptied directory that was added as a spare relies on that adoption to complete its shard.
