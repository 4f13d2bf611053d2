# A power loss during `add-shard` stopped the existing shards

**Found by** two independent testers (models). Only the founder had a log. The new shard waited for an operator, the old ones waited for
it as a witness, and the repeated command failed.

**Cause.** A shard counted as a witness as soon as it was planned. To its own members, an interrupted founding looks like two lost disks.

**Fix.** An added shard counts once it has published a record, which the others then store at once. A repeated `add-shard` or `create`
recovers a shard that has no slots or has never published, and names all its members as running, so it discards none.

The first version let a shard that knew only planned ones confirm itself. An independent tester (a model) had the added shard recreate it,
and both served. A shard that had not heard of the added one could always do that. Now only a shard that has always owned every slot needs no
witness, and `recreate` refuses if no surviving shard has a slot. Owning them all at present is not enough, as another tester showed: a
recovered source that has lost its handoff counts as such a survivor (`ShardThatHasReceivedEveryOtherSlotNeedsAWitness`).

A new shard that had published with two members was a witness, and waited after a power loss for its empty third. Not counting a shard
without slots is unsafe: it may have got some since the map was stored, and have recreated the shard that ignores it. So the new shard
itself withholds its first record until every member has a durable log, or it has a slot, another primary or another membership. A shard
that owns every slot, and knows only such planned shards, counts as the only shard, as it did before `add-shard`.

**Cost.** A cluster in which no surviving shard has a slot must be created again. While a member has not joined, `CLUSTER NODES` shows
the whole new shard as failed, and `replace-node` works.

An independent tester (a model) showed that no spare replaced such a member, because a repair needs the record. With a spare in the map, the
shard now publishes after 5 s of a member's silence (`test_spare_replaces_a_member_that_never_joined_an_added_shard`). A power loss before
that repair ends is a second fault, and can need an operator.

**Tests.** `test_power_loss_during_add_shard_stops_no_other_shard`, `test_create_finishes_a_founding_that_a_power_loss_has_interrupted`,
`test_power_loss_before_a_new_member_has_joined_stops_no_old_shard`, `test_recreate_refuses_a_shard_that_had_every_slot`.
