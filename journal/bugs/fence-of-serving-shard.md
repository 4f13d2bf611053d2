# A serving shard stayed fenced, so the next power loss stopped it

**Found by** an independent tester (a model). Of two concurrent `shard recreate` commands, the loser fenced the winner's new shard.

**Cause.** Nothing lifted the fence of a shard that had begun to serve. `shard recover` did nothing for such a shard, and never told a
shard of format version 2.

**Fix.** Whether it succeeds or fails, `recreate` ends by lifting the fences of the old and new shards that serve. `shard recover` does so
too. A witness cannot ignore such a fence by itself, because a later `recreate` of the new shard needs it.

**Tests.** `test_repeated_command_lifts_the_fence_of_a_serving_shard`, `test_recover_lifts_the_fence_in_a_shard_of_format_version_2`.
