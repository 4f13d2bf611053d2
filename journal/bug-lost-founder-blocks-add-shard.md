# Open: a founder's lost disk blocks `add-shard`

**Found by** an independent tester (a model). The founder lost its disk before its first entry was replicated. Every repetition of
`add-shard` then failed with an unset cluster ID. No data is lost, and emptying the three nodes ends it.

**Cause.** The other two nodes join at the founder's vote request, before they have a map, and `add-shard` waits for their map.

**Not fixed.** Skipping that wait is not enough, because a node that has joined a shard cannot found another. A fix must let a member without a log
leave its shard, and tell it from an emptied member of a shard that has data. No such change was attempted.

**Test.** `test_add_shard_can_be_repeated_after_the_founder_has_lost_its_disk`, expected to fail.
