# A discarded node's map deleted live slots

**Found by** an independent tester (a model). Two cut-off members committed a handoff that nobody else heard of, and were discarded.
When one of them started again, the recovered shard deleted those slots, with writes from after the recovery.

**Cause.** A node gossiped its stored map before its membership was confirmed, and a recovered shard took any later assignment in the
map as proof that the target had the slot. The target had rolled its copy back.

**Fix.** Stored handoffs and tombstones enter the map only with the confirmation. That is not enough, because a third shard can have
heard of the handoff. So `HandoffVerifier` neither serves nor deletes such a slot until the target's primary has answered from
committed state. If the target never took it, the shard keeps it under a later epoch. Handoffs after a recovery, and the slots of a
recreated shard, get epochs beyond those of any lost handoff.

**Cost.** The slot is unavailable while that target has no primary, or runs format version 2.

**Test.** `test_recovered_shard_keeps_a_slot_that_its_target_never_took`.
