# A source that was recovered without SETSLOT MIGRATING blocked the slot

**Found by** an independent tester (a model), on real processes. The slot and keyspace-wide commands got `CLUSTERDOWN` until `SETSLOT STABLE`.

**Cause.** The handoff survey waited for the prepared target. The survivor's job was in `kAnnounced`, which has no timeout.

**Fix.** A job in `kAnnounced` fails once its target reports an attempt, which only a forced recovery can have lost.

**Test.** `ManualRecoveryTest.SourceThatHasLostTheMigratingStepRollsBack`.
