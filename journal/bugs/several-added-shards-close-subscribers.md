# Adding several shards at once closed old subscribers

**Found by** a tester (a model), as a regression of [the witness](old-message-of-added-shard.md). One `add-shard` of four shards closed 17 of 18 subscribers
on nodes at the first `PUBLISH`. So did two additions during a pause of a proxy.

**Cause.** A new shard can get its catalog from another new shard, in which the subscription has not started either.

**Fix.** The witness sends its own witnesses with the catalog, up to the first removed one. A subscription that has preceded any shard of that chain
has preceded the new one. A consumer keeps the starts that it has recorded for an added shard until it adds another while all feeds have started.

**Cost.** One dependency for each shard of the chain, in the record `witness` and in a change of a feed's dependencies.

**Test.** `test_subscriber_gets_the_messages_of_shards_that_witness_each_other`.
