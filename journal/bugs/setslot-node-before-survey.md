# `SETSLOT NODE` after `--skip-other-shards` deleted the source's keys (partly fixed)

**Found by** an independent tester (a model). The survivors of a source and a target had both missed a migration. The target was recovered with
`--skip-other-shards` while a shard was down. `CLUSTER SETSLOT NODE` made it serve the slot empty, and the source deleted the only copy.

**Cause.** `may_source_have_keys` learns of a recovered source from an aborted job, and this target has no job. The source cannot revoke the
assignment until its own survey is complete.

**Fix.** The target refuses while its survey is incomplete. The cost: a slot whose keys are lost stays unavailable until every shard that is down
is back, recovered or recreated.

**Open.** The command still succeeds between the end of the target's survey and the source's revocation. Closing that needs a new answer from
the source, which is a protocol change, and was not attempted.

**Tests.** `ManualRecoveryTest.TargetAdoptsALostSlotOnlyAfterItsSurvey`. `TargetWithoutAJobAdoptsNoSlotThatItsRecoveredSourceHolds` is expected to fail.
