# A founder's lost disk blocked `add-shard`

**Found by** an independent tester (a model). The founder lost its disk before its first entry was replicated. Every repetition of
`add-shard` then failed with an unset cluster ID. No data is lost, and emptying the three nodes ends it.

**Cause.** The other two nodes join at the founder's vote request, before they have a map, and `add-shard` waits for their map.

**Fix.** `CLUSTER RESTART ERASE` also accepts a member with no log, no map and no primary. `add-shard`, `create` and `recreate` send it to such
nodes if no named node has the shard's log for 2 s, and no map has a published record of the shard or lists another member. The node itself checks that it
has nothing to lose. It forgets only its vote, and comes back under a new ID.

Founding the same shard again with the two joined members was rejected: a delayed append of the first founder would have the same term and index
as the second one's entries.

**Cost.** Such a repetition takes 2 s and a restart longer. Nodes of an earlier release must still be emptied by the operator.

**Tests.** `test_add_shard_can_be_repeated_after_the_founder_has_lost_its_disk`, and the same for `create`.

Of 42 runs that varied the time of the loss, one `recreate` said "already removed", because it took the new shard's ID from the first node only.
It now takes it from any (`test_repeated_recreate_waits_for_a_founder_that_is_recovering`).
