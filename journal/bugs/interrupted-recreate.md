# An interrupted `shard recreate` left a shard that could take over later

**Found by** two independent testers (models). Repeated with other nodes, the command gave the slots two serving owners. Abandoned
because the old shard had returned, its nodes later spread the tombstone and removed that shard.

**Cause.** Only the new nodes knew of an attempt, and as founders they needed no confirmation.

**Fix.** Every other shard records the new shard before it exists, and the new shard serves and spreads the tombstone only once one of
them has confirmed it. A later attempt fences and removes the recorded ones, and takes a later slot epoch. `CLUSTER UNFENCESHARD`, which
`shard recover` now sends, fences them too.

**Cost.** A new shard that reaches no other shard waits. The record needs format version 3.

**Tests.** `test_recreate_with_other_nodes_discards_the_earlier_substitute`, `test_abandoned_recreate_leaves_the_shard_that_has_returned`.
