# Subscribers missed new messages after a power loss under `durability replicated`

**Found by** an independent tester (a model), with disks that drop unsynced writes. 0.4.0 has it too.

**Symptom.** All members of a shard lost power, and with it their last entries, which that mode permits. A proxy kept running. Its
subscribers, even new ones, then silently missed the messages of as many later entries.

**Cause.** A feed's cursor has a recovery epoch and an index, but no term. The shard reused the indexes, and the feed skipped them.

**Fix.** In that mode, the dependency digest, which a consumer returns with its cursor, carries the election number of the cursor's
entry. A member that has a later term at or before that index reports a gap, which closes the subscribers. This needs no new
message, and works with a proxy of 0.4.0. Syncing the entries with messages would not do, because a cursor also passes other entries.

**Cost.** In that mode only: the dependencies are sent again in each term, and their digest has 44 bits.

**Tests.** `test_subscriber_is_closed_if_a_replicated_shard_reuses_indexes`, and for false gaps
`test_subscriber_outlasts_the_failovers_of_a_replicated_shard`.

**Open.** The tester then found a remainder without a silent loss. A proxy connection keeps the highest position that it has seen of each shard. If that is a
lost entry, its `PUBSUB FOLLOW` names an index beyond the log, so consumers wait 10 s and close their subscribers.
`test_publisher_forgets_the_positions_of_lost_entries` is an expected failure. Untried: keep the position of the message's own reply.
By the code, that would pass this test but not fix the bug: if the first message after the loss is for another shard, it still names the lost position. Also untried: a
consumer asks the source for a barrier, and drops a predecessor that lies beyond it.
