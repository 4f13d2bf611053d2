# Pattern matching of messages and events stopped a shard

**Found by** two independent testers (models). With 20,000 subscriptions like `__keyspace@*__:cart:N:*`, one `MSET` of 50,000
keys stopped all writes for over 13 s. With 2,000 like `seats:*:cartN`, one publisher on another shard did so for 12 to 19 s.

**Cause.** Each message evaluated every pattern of its literal prefix, and a whole log entry or read of a link was delivered in
one iteration, outside the scheduler.

**Fix.** Two parts, both shared by nodes and proxies.

- `PatternIndex` keeps eight patterns for each prefix, and indexes each further one by its least used literal fragment of up to
  seven bytes. The testers' patterns then cost a few evaluations for each message.
- Patterns without a distinct literal defeat any such index. So `MessageDispatcher` charges the evaluations beyond 64 for each
  message to a slice, and queues the messages that exceed it. One queue for all sources keeps their order. It counts work and not
  time, so the simulator stays deterministic.

**Rejected.** A limit on the patterns of one prefix would refuse subscriptions that work in 0.2.0. Slices alone would leave the
testers' subscribers seconds behind. Charging every evaluation or push would queue messages in ordinary use, where immediate delivery
is what slows the publishers.

**Cost.** A pattern is charged 32 bytes more. Beyond 32 MiB of queued messages, all pattern subscribers of the process are closed.
Other subscribers are only delayed, but a `sunsubscribe` overtakes the queue.

**A long channel.** At first one message was indivisible, so a key of 65,000 bytes and 20,000 such patterns blocked a node for over 10 s.
The table now keeps the remaining patterns of such a message between slices. `PUBLISH` must count its receivers at once, so it is refused
beyond 32 MiB of matching, unless its channel has at most 256 bytes. The pushes to the subscribers of one topic are not sliced.

**Pipelined PUBLISH.** Counting the receivers is outside the slices, and a tester blocked a proxy for 11 s with 2,000 of them. A proxy's client now yields
after 1 MiB of that matching, and a node times it (`CountingTheReceiversOfAPipelineYieldsToOtherClients`).

**The size of a slice.** With 8 MiB, no iteration on an overloaded core was short, and a write waited for over 30 s. It is now 1 MiB.

**Tests.** `test_writes_commit_while_the_events_of_an_entry_are_matched`,
`test_overflow_of_forwarded_messages_closes_only_pattern_subscribers`, `MessagesThatTakeManySlicesArriveInOrder`,
`ManyPatternsOfOnePrefixMatchAsALinearScan` and `EvaluatesFewOfThePatternsThatDifferAfterAWildcard`.
For long channels, `test_node_serves_while_one_long_channel_is_matched` and `test_publish_is_refused_if_matching_its_channel_would_block`.
