# A lagging subscriber got a target's messages without their dependencies

In both cases the messages of a migrated slot overtook those of its source on an open connection.

## During a snapshot

**Found by** simulator seed 980015908 at 2caadc25: a subscriber stayed connected across a gap.

**Cause.** A member that receives a snapshot clears its keyspace, and with it the record of dependencies. It kept its feed history until the
snapshot's end, and served those messages with an empty list.

**Fix.** Clearing the state also evicts the history. A consumer that needs it reads another member.

**Test.** `MemberThatReceivesASnapshotServesNoMessageWithoutItsDependencies`.

## After many migrations

**Cause.** The record evicted superseded dependencies beyond 32, and a consumer that needed one neither waited nor closed its subscribers.

**Fix.** The oldest superseded dependencies of a source are coalesced into one with the earliest `first_index` and the latest position, which
implies each of them. The encoding is unchanged. If slots have migrated in both directions, coalesced dependencies can form a cycle. The consumer
detects it and closes its subscribers, because feeds that advance never time out.

**Rejected.** A marker of the index below which dependencies are incomplete. One migration can supersede an old dependency and evict it at once,
so the marker could close the subscribers of a consumer that lags by one entry.

**Tests.** `SourceReplicaAwaitsACoalescedDependency`, `CycleOfCoalescedDependenciesClosesTheSubscriber` and
`test_messages_of_a_slot_keep_their_order_on_a_node_that_misses_many_migrations`.
