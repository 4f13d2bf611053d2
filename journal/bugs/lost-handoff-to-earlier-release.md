# A lost handoff to a shard of 0.2.0 stops all slots of the recovered shard

**Found by** an independent tester (a model), on real processes. An upgraded shard migrated a slot to a shard of 0.2.0, and was recovered
without the handoff. All of its slots then got `CLUSTERDOWN`, although the manual said that only the migrated one waits. No data was lost.

**Cause.** `HandoffSurvey` records no result while a slot is disputed, and 0.2.0 never answers the query that ends a dispute.

**Open.** The survey could record the disputed slots as unsettled ones. That was considered but not implemented: the rules for the
answers of earlier releases were changing at the same time, and a mistake would turn an outage into lost writes. The manual is corrected.

**Test.** `EarlierReleaseSurveyTest.LostHandoffStopsNoOtherSlot`, which is expected to fail.
