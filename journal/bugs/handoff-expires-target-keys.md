# A handoff expired the target's own keys early

**Found by** an independent tester (a model). After a migration from a shard whose time was 0.9 s ahead, a hold on the target
expired 0.87 s early.

**Cause.** The target stepped its time to that of the handoff, so that no key which the source had seen expire would return.

**Fix.** The target activates the slots once its own time has reached the handoff's. Nothing outside a shard can move its
time any more.

**Cost.** Requests for the moving slots wait for the difference between the two shards' times, which is at most 1 s.

**Tests.** `MigrationTest.TargetWaitsForTheSourcesTimeAndKeepsItsOwn`, which replaces a test that required the step.
