# An empty member stored a recovery epoch that its forcing node lost

**Found by** the simulator (seed 105 of 77df9d5f). `shard recover` ran on a node with a stalled disk. Its forced probe made an empty member store
the term of the new recovery epoch. The forcing node crashed before it had stored that term, and was elected in the earlier epoch. The empty
member restarted without a membership, and ignored that primary as a discarded member. So it never rejoined, and the restarted members
could not prove their membership. No write was lost.

**Cause.** A forced probe carried a term that was not durable on its sender.

**Fix.** Forced probes start once that term is durable. The wait for the other members starts then too, so that the forcing node
cannot complete alone after a slow write.

**Rejected.** An empty member could probe a sender of an earlier epoch. It would then tell real discarded members the present term.

**Not covered.** A `ProbeReply` of the forcing node still carries the term before it is durable. An empty voter gets no floor from such a
reply, but by the code an empty learner could. That was not reproduced.

**Tests.** `RecoveryTest.EmptyMemberRejoinsAfterTheForcingNodeHasLostItsRecoveryEpoch` and
`RecoveryTest.ForcedRecoveryIncludesAnEmptyMemberAfterASlowWriteOfItsEpoch`.
