# A power loss during `add-shard` stopped the existing shards

**Found by** two independent testers (models). Only the founder had a log. The new shard waited for an operator, the old ones waited for
it as a witness, and the repeated command failed.

**Cause.** A shard counted as a witness as soon as it was planned. To its own members, an interrupted founding looks like two lost disks.

**Fix.** An added shard counts once it has published a record, which the others then store at once. A repeated `add-shard` or `create`
recovers a shard that has never published one, and names all its members as running, so it discards none.

**Tests.** `test_power_loss_during_add_shard_stops_no_other_shard`, `test_create_finishes_a_founding_that_a_power_loss_has_interrupted`.
