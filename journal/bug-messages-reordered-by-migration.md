# A migration reorders the messages of one proxy connection (open)

**Found by** an independent tester (a model). A proxy connection publishes `held` in a transaction, its slot migrates, and it
publishes `sold`. A subscriber on a replica of the source that is cut off from its shard for 0.3 s gets `sold` first, 15 of 15 times.

**Cause.** `held` reaches the replica through the source's log, and `sold` is forwarded by the target's primary. Nothing relates
the two streams. Nodes of third shards and proxies also receive them over different links.

**Options.** These were analysed, and none was built, for lack of time.

| Option | Result of the analysis |
|---|---|
| The handoff waits until all recipients have the source's messages | One stalled node would keep the slot frozen. With a timeout, the bug remains |
| A replica holds forwarded messages while its map is ahead of its log | The message can arrive before the map. Third shards and proxies gain nothing |
| The proxy publishes all messages of a connection through one node | A message would no longer commit with its transaction |
| Each batch of the target names the source's log position at the handoff, and a recipient holds it until it has the source's messages through that position | This should work. It needs the position in the target's replicated state, a new field in `MessageBatch` and `FeedBatch`, progress reports from the source to recipients whose filter passed nothing, and a bound on the wait, after which late messages are dropped or subscribers closed |

**Test.** `test_messages_of_a_proxy_connection_keep_their_order_across_a_migration` is expected to fail.
