# A recovered shard migrated a slot before it had heard of its lost handoff

**Found by** a review of [the earlier fix](disputed-slot-migrates.md), and reproduced on real processes (both by a model). The
survivor had missed a whole migration, and its target was cut off. The recovered shard moved its outdated copy to a third shard. When
the partition healed, the real owner deleted its keys.

**Cause.** The check before a handoff relied on the map, and gossip gives no proof that nothing is missing from it.

**Fix.** `HandoffSurvey` asks every other shard's primary for its committed assignments, once in each recovery epoch. The shard hands
off no slot until all have answered and no dispute remains. A rule on epochs alone cannot help: by then two shards have taken writes.

**Cost.** After a forced recovery, migrations from that shard fail until each other shard has had a reachable primary, or is removed.
A primary of format version 2 cannot answer, and is skipped.

The recovered shard also acknowledged writes to that slot, and dropped them later. It cannot tell this from a target that is merely down, so
its writes wait for the same survey. After two dead hosts, writes thus resume once the last shard is recovered or recreated.
[Later fixes](handoff-survey-gaps.md) closed the gaps of that first version.

**Tests.** `test_recovered_shard_migrates_nothing_until_every_shard_has_answered`,
`test_recovered_shard_takes_no_write_for_a_slot_that_it_has_handed_off`.
