# `shard recreate` took slots from a shard that was only stopped

**Found by** an independent tester (a model), in the first fix for [two lost shards](two-lost-shards.md). The stopped shard had
received slots from the lost one, unknown to the rest. It deleted them when it returned.

**Cause.** The command took every shard that did not answer for lost.

**Fix.** It fails, and records its attempt in the serving shards. Only a shard with such a record counts as lost.

**Cost.** With several lost shards, all commands but the last must be repeated.

**Test.** `test_recreate_replaces_two_lost_shards_in_turn`.
