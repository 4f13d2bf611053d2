# An empty member stored a recovery epoch that its forcing node lost

**Found by** the simulator (seed 105 of 77df9d5f). `shard recover` ran on a node with a stalled disk. Its forced probe made an empty member store
the term of the new recovery epoch. The forcing node crashed before it had stored that term, and was elected in the earlier epoch. The empty
member restarted without a membership, and ignored that primary as a discarded member. So it never rejoined, and the restarted members
could not prove their membership. No write was lost.

**Cause.** A forced probe carried a term that was not durable on its sender.

**Fix.** Forced probes start once that term is durable. The wait for the other members starts then too, so that the forcing node
cannot complete alone after a slow write.

**Rejected.** An empty member could probe a sender of an earlier epoch. It would then tell real discarded members the present term.

**The same for a learner.** An independent tester (a model) showed that an empty learner took the term from a `ProbeReply`, and later
spread it to a serving shard, which then waited for a slot plan. Fetches and the epoch of a discard had the same flaw. Now the messenger
sends nothing of an epoch that its node has begun and not stored. Complete silence failed `StalledForcedRecoveryTest`, because the node's
reports of the others expired. So its probes and address notices continue, with the previous term.

**Cost.** The other members get no answer from the forcing node for one sync.

**Tests.** `ReturningLearnerTest.TermOfALostRecoveryDoesNotSpread`,
`RecoveryTest.EmptyMemberRejoinsAfterTheForcingNodeHasLostItsRecoveryEpoch` and
`RecoveryTest.ForcedRecoveryIncludesAnEmptyMemberAfterASlowWriteOfItsEpoch`.
