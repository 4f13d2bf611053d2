# `remove-shard` reordered the messages of a proxy connection

**Found by** an independent tester (a model), with a paused proxy of the subscriber, and once on a node without any fault.

**Cause.** A connection publishes through its shard also after that has lost its slots, and takes another at the removal. The dependency of the
last handoff does not cover the messages in between.

**Fix.** The removal orders them.

1. A shard refuses messages from its retirement on.
2. The publisher's proxy waits until the next primary has named the removal on its link.
3. That primary names it before its next message: on each proxy link, in `RemovedShards` to other shards, and in the stored map to its replicas.
4. A recipient that knows of a removal holds the other shards' messages, and closes its subscribers if one of the removed shard is late nevertheless.

| Rejected | Why |
|---|---|
| Only the publisher's proxy waits | A paused recipient outlasts any timeout |
| An end marker for nodes, as on a feed | Links between nodes lose messages, and the map no longer has an address to ask. It would only shorten the 250 ms |

**Cost.** A node with subscribers delays its messages by 250 ms for each removal, and once after its start if it has a tombstone. A node closes
its subscribers only once for each removed shard, because one of release 0.2 can continue to publish. Format 3 gains `RemovedShards`.

**Tests.** `tests/unit/proxy/removal_order_test.cpp`.
