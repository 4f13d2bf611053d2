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

**Still open.** One message is indivisible, also when `PUBLISH` counts its receivers. A channel name of a megabyte and thousands of
patterns without distinct literals still block a node for seconds. The pushes to the subscribers of one topic are not sliced either.

**Tests.** `test_writes_commit_while_the_events_of_an_entry_are_matched`,
`test_overflow_of_forwarded_messages_closes_only_pattern_subscribers`, `MessagesThatTakeManySlicesArriveInOrder`,
`ManyPatternsOfOnePrefixMatchAsALinearScan` and `EvaluatesFewOfThePatternsThatDifferAfterAWildcard`.
`test_one_message_with_a_long_channel_obeys_the_execution_timeout` is expected to fail.
