# A slow command reordered the messages of a proxy connection

**Found by** an independent tester (a model), without any fault. Another client's `SUNIONSTORE` ran between two `PUBLISH` commands, and a
subscriber on a replica got the second first.

**Cause.** After 30 ms of silence, the proxy selected another shard for the connection's messages. The first message was answered, but still
awaited its commit.

**Fix.** From its first sent message on, a connection keeps its shard until that is removed.

**Rejected.** Changing the shard after the retry timeout: a primary that only the proxy cannot reach may still have the message queued.

**Cost.** `PUBLISH` waits for a slow primary or a failover. While the shard is down, it gets `CLUSTERDOWN` until the client reconnects.

**Tests.** `MessagesKeepTheirShardWhileItsPrimaryIsSilent` and `FirstMessageOfAConnectionAvoidsAStoppedShard`.
