# A chain of silent shards reordered one connection's messages

**Found by** a developer (a model), from the code. One connection publishes on eleven shards in turn, and a proxy hears only the last for 12 s. Its subscriber
got the last message, and then the first.

**Cause.** An entry names the positions of its connection's last eight other shards. The consumer gave up all of them, and so never read an entry that names the first shard.

**Fix.** If a list is full and none of its positions was delivered, the consumer closes its subscribers. One delivered position suffices, because that entry has awaited its own list.

| Rejected | Why |
|---|---|
| Name every shard | A pooled connection reaches all 120 shards, so each of its messages would log 2.4 KB |
| Close only the subscribers of that message | The connection's next message on the same shard names no position, and can have other subscribers |

**Cost.** In that case all subscribers of the node or proxy are closed, also those that no message has overtaken. Other deliveries cost one comparison.

**Test.** `SilentShardChainTest`, whose case with seven shards checks that the other subscribers stay connected.
