# A recovered shard activated a slot that it had passed on

**Found by** an independent tester (a model). The survivor last saw the slot as prepared, and the source repeated its decision after the
recovery. Two shards acknowledged writes until the map next changed.

**Cause.** `HandoffVerifier` looked for disputes only when the map or the role changed. A dispute has a third input, the slot's status.

**Fix.** A change of a slot's status starts the search too, before the next request runs.

**Test.** `RecoveredShardTest.RepeatedDecisionActivatesNoSlotThatHasMovedOn`.
