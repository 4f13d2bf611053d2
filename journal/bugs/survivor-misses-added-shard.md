# A survivor that had missed `add-shard` served slots that had migrated

**Found by** an independent tester (a model). A replica was down during `add-shard` and `rebalance`, and was then recovered while the new
shard was unreachable. Both shards served the slots, and the recovered one's writes were dropped when they met.

**Cause.** [The survey](handoff-survey-gaps.md) asks only the shards that the survivor knows, and those that they list. The survivor's disk and
messages equalled those of a cluster that never grew, so no rule during the recovery can tell the two apart.

**Fix.** Slots migrate only to a *discoverable* shard: one that every member of the source has stored, or that is discoverable for another
discoverable shard. By induction, any member's survey hears of it. A mere commit on the other shard would not do, because two
lost hosts can leave every shard with a survivor that missed the addition.

The alternative was a required shard count on `shard recover --fenced`. It would break every runbook of a one-shard cluster, add an
assertion that can be false, and leave `CLUSTER RECOVER` open.

**Cost.** While every older shard has had a member down since before `add-shard`, migrations to the new shard fail and say why. That takes
one dead replica only with one shard. Format 3 has one more record and one more field in a gossip message.

**Limits.** A shard's first record lists all shards that it knows, so a shard of an earlier format is not protected. A replaced node is no
member, and must not be recovered.

**Tests.** `test_no_slot_migrates_to_a_shard_of_which_a_survivor_could_not_hear`, `test_shard_with_a_dead_member_permits_no_migration_to_a_new_shard`
and `test_recovered_shard_serves_no_slot_of_a_shard_that_it_has_never_heard_of`, in which one dead replica blocks nothing.
