# A cross-shard request overtook a script with an undeclared key

**Found by** a tester (a model) as a lead from reading `KeyOrder`, and reproduced in the simulator. A connection pipelined a script and an
`MSET` of two other shards, one of which had the script's undeclared key. The slot of the declared key moved to that shard, and the
redirected script ran after the `MSET`. It could also overtake an earlier cross-shard request that was waiting.

**Cause.** `KeyOrder` orders a script against the parts on the shard that owns its keys at its submission. The check before a retry knew only
each later request's decider, and nothing of an answered cross-shard read.

**Fix.** If the script's shard has gained a slot since its submission, or its decider has changed, it awaits the earlier cross-shard requests with
a key there. Later ones give up their undecided attempts and wait, as they do for the target of an announced migration. An answered
cross-shard request keeps its slots, and a script that it has overtaken gets `TRYAGAIN`. The same holds for `SORT` with a pattern, and for
`DBSIZE`, `KEYS` and `FLUSHALL` in a transaction. `SCAN` and `RANDOMKEY` use no key, and are ordered as before.

**Cost.** One allocation for each cross-shard request that is answered before an earlier one. A script that waits in the proxy while its shard gains
a slot gets `TRYAGAIN` if a later request has used that slot, now also if either spans shards.

**Tests.** `UndeclaredKeyOrderTest`. Four fail without the fix, and the fifth checks that an announced migration causes no error.
