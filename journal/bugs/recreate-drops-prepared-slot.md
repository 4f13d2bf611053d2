# `shard recreate` dropped a slot that was already handed off

**Found by** an independent tester (a model). The lost source had committed a handoff whose decision had not reached the target. The
target deleted its complete copy.

**Cause.** A target took its source's tombstone as proof that no handoff was decided. That holds for `remove-shard` only.

**Fix.** A prepared target waits until the map assigns the slots to it, and activates them, or to the source's substitute. If no
surviving node has heard of a handoff, the source may as well have aborted and taken more writes, so the copy is not used.

**Tests.** `RemovedSourceTest`, `test_prepared_target_takes_the_slot_that_a_lost_shard_has_handed_off`.
