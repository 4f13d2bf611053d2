# One connection's messages arrived out of order

**Found by** an independent tester (a model). Transactions that published on alternating shards arrived as 338, 340, 339, without
a fault.

**Cause.** Each message is in the log of its keys' shard, and consumers merged the feeds in no order.

**Fix.** Before a message for another shard, the proxy sends `PUBSUB FOLLOW`, which logs the positions of the connection's earlier
messages. Consumers await those. The dependency record of handoffs did not fit, because it coalesces after 32 changes. A
transaction whose participant publishes is enclosed in reads of that channel's name, which are ordered like messages and await the
outcome. A script's `SPUBLISH` on a participant has [its own fix](returned-message-unordered.md).

**Cost.** A connection's first publishing script may be rolled back and repeated. Every consumer reads these entries, and a late
shard can delay another's messages by 10 s.

**Open during an upgrade.** A tester (a model) counted thousands of inversions with a proxy or shards of 0.4.0. An old member cannot apply the effect,
so its shard logs none, and an old proxy neither sends nor awaits positions. The publisher's proxy cannot delay a message until the
subscribers have the preceding one either, because no message of 0.4.0 reports that.

No change of the new programs can close this. An old proxy gives each link its own circuits and write IDs, so no two shards can tell that two messages have one connection.
They could only order all messages, by one shard's log or by synchronized clocks. An old consumer delivers the feeds as they arrive, except for handoffs. And the
upgrade restarts the proxies last, so logging the order in a form that old members accept would help no cluster that follows the steps.

**Tests.** `tests/unit/proxy/message_order_test.cpp`, where `UpgradeMessageOrderTest` is an expected failure, as is the old proxy of `tests/faults/test_upgrade_message_order.py`.
