# Messages were reordered for a recipient that lagged by over a minute

**Found by** the developer (a model) of [the order across migrations](messages-reordered-by-migration.md). A source's replica is cut off, a slot
migrates, and the target first publishes 61 s later. The replica's subscriber got that message before the source's.

**Cause.** Dependencies expired after 60 s, because every batch carried them.

**Fix.** They never expire, and each recipient gets each list once. A feed is reliable, so the node sends a list when it changes. Links between nodes
lose batches, so a publisher repeats the list until that process has sent a `DependencyReceipt`. The recipient keeps the list even without subscribers,
and applies it to later batches. It awaits a list once, and again after an overtaken message has closed its subscribers.

| Rejected | Why |
|---|---|
| Attach the list to every batch for ever | About 20 bytes for each former source, and sources are inherited, so up to 2.5 KB in a cluster of 120 shards |
| Infer the receipt from `BatchAcknowledgement` | It also acknowledges lost batches |

**Cost.** The control record keeps one entry for each former source. A new recipient asks each of them for its position, so its first message of the
target is up to 2 s late while one of them is down. The unreleased format 3 loses `handoff_time`, and gains `DependencyReceipt`.

**Tests.** `SourceReplicaAwaitsItsLogMinutesAfterTheHandoff`, `ProxyAwaitsABacklogThatLastsForOverAMinute`,
`NewSubscriberAwaitsTheDependenciesOfAnUndeliveredBatch` and `test_messages_of_a_proxy_connection_keep_their_order_across_a_migration`.
