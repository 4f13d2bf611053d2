# Restarts of a replica accumulated a fast primary's lead

**Found by** an independent tester (a model). With both clocks of the primary at 1.5 times the true rate and one member down,
20 restarts of the other moved the shard time 1.5 s ahead.

**Cause.** The primary trusted its own count while the restarted member had none. That member then took its count from the
primary, and witnessed the error.

**Fix.** The [rule for two wall clocks](clock-step-after-rate-verdict.md). A count starts at the node's own wall clock,
and only a time that a majority supports changes it. A sole voter is such a majority: otherwise a learner with another time
never served, as seed 379 showed.

**Cost.** Two members cannot attribute a fault that affects both clocks of one alike, so the shard then waits for the third
member or a corrected clock.

**Tests.** `RestartsOfTheOnlyWitnessDoNotAccumulateAFastPrimarysLead`.
