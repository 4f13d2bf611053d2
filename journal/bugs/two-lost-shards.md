# With two lost shards, neither could be recreated

**Found by** an independent tester (a model). Each `shard recreate` failed with the other lost shard's refused connection.

**Cause.** The command needed a fence in every other shard, although the placement puts several shards on the same three hosts.

**Fix.** It does without the shards of which no member answers, once the operator has
[named them too](recreate-beside-stopped-shard.md). `--fenced` covers their members too.

**Test.** `test_recreate_replaces_two_lost_shards_in_turn`.
