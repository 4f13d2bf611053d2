# A new term or a reboot stranded the spare of a second-zone repair

**Found by** an independent tester (a model), in [the replacement of the only second-zone member](repaired-shard-cannot-replace-third-member.md).
After a pause of 1.2 s during the copy, the shard stayed stopped with "the cluster has no spare". After a power loss of the spare, that
node waited for "a membership that includes this node".

**Cause.** Only the leader's memory listed the learner. The spare left the list of spares when it joined, so the next term could not find it,
and no probe reply named it after its reboot.

**Fix.** The node remains a claimed spare until a log or its shard's record lists it. A restarted one answers no claim, so a leader without
an answering spare stages the one that its shard has claimed. The leader reports its requested membership to that learner's probes as an
uncommitted entry, which only adds a possible membership to the restart rule.

**Cost.** If the lost member returns and a new term begins before the copy ends, the node stays in the list as a spare that only this shard can use.
To release it, remove the spare and empty its data directory.

**Tests.** `LostSecondZoneTest.NextTermContinuesWithTheSameSpare`, `NextTermContinuesWithARestartedSpare` and `CopyContinuesAfterAPowerLossOfTheSpare`.
