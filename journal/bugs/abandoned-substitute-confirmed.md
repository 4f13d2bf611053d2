# One shard confirmed the nodes of an abandoned `shard recreate`

**Found by** a review, and reproduced on real processes (both by a model). The old shard had returned, and one of two other shards had
missed `UNFENCESHARD`. It confirmed the new nodes, whose tombstone removed the old shard with its data.

**Cause.** Founders needed a single witness, because they could not know which other shards are lost.

**Fix.** `recreate` omits the lost shards from the founders' map. Until it has served, the new shard needs every shard of that map,
also after a restart, and all answers within 2 s. So one shard that has heard of the abandonment suffices.

**Cost.** A shard that loses its quorum during `recreate` delays the new one. The command needed it moments earlier anyway.

**Test.** `test_shard_that_missed_the_abandonment_does_not_confirm_the_substitute`.
