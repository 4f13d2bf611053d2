# A migration reordered the messages of one proxy connection

**Found by** an independent tester (a model). A proxy connection publishes `held` in a transaction, its slot migrates, and it
publishes `sold`. A subscriber on a replica of the source that is cut off from its shard for 0.3 s gets `sold` first, 15 of 15 times.
The simulator also showed it for shard channels on a proxy.

**Cause.** `held` reaches the replica through the source's log, and `sold` is forwarded by the target's primary. Nothing related
the two streams. Nodes of third shards and proxies also receive them over different links.

**Fix.** The decision of a handoff carries the source's log position and the source's own dependencies, and the target stores them in a
control record. Its batches of messages start with them, as an effect that older recipients skip. `MessageSequencer` on a node, and `FeedMerger`
on a proxy, hold such a batch and those behind it until the source's stream has passed that position. They ask the source for its position if
it sends nothing. After a timeout they deliver, and close their subscribers only if an overtaken message does arrive.

A tester found two faults in the first version on a proxy. It dropped the source's late `PUBLISH` messages, which belong to no slot and are now
delivered. It also gave up on a source whose backlog was still arriving. A second tester showed that late shard messages of a former or removed
primary closed nobody, which they now do.

| Rejected | Why |
|---|---|
| The handoff, or the publisher's proxy, waits until all recipients have the source's messages | One stalled node would block writes. With a timeout, the bug remains |
| A replica holds forwarded messages while its map is ahead of its log | The message can arrive before the map. Third shards and proxies gain nothing |
| The proxy publishes all messages of a connection through one node | A message would no longer commit with its transaction |
| Never hold, and close the subscribers when a message is late | Any short pause during a rebalance would close them |
| Wait for the source's present position | Two shards that exchange slots would wait for each other |

**Cost.** For a minute after a handoff, each batch is about 60 bytes larger, and 30 more for each further source. If a recipient cannot reach the
source's primary, all messages of the target are up to 2 s late, once for each handoff. On a cut-off replica of the source that is 10 s.

The limit of one minute was [removed later](message-dependencies-expire.md).

**Open in format version 2.** In simulator seed 610016365 on b204d86, the proxy delivered a source's messages 1.3 s late after two of its links had closed.
The slot migrated meanwhile, and three messages of the target came first. Both shards still had format 2, whose handoff has no position and whose feeds report
none, so a recipient can neither wait nor detect the inversion. Nodes of 0.2.0 would have to send those. The simulator's check is unchanged, so that seed still
fails. `EarlierFormatHandoffOrderTest` is expected to fail.

**Tests.** `tests/unit/proxy/handoff_order_test.cpp` and `test_messages_of_a_proxy_connection_keep_their_order_across_a_migration`.
