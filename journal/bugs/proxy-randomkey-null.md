# A proxied `RANDOMKEY` returned null although keys existed

**Found by** an independent tester (a model). It took an empty shard.

**Cause.** A transaction or script without keys sampled an arbitrary shard. A plain `RANDOMKEY` did not check which slots the
replies covered.

**Fix.** The former get `CROSSSLOT`, like the other keyspace-wide commands, which is the cost. The latter returns null only
once the replies cover every slot.

**Test.** `RandomKeySamplesNoArbitraryShard` and `RandomKeyFindsTheKeyOfASlotThatMovesBetweenTwoReplies` in
`tests/unit/proxy/cluster_operation_test.cpp`.
