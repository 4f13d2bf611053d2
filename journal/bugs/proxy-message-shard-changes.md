# A slow command reordered the messages of a proxy connection

**Found by** an independent tester (a model), without any fault. Another client's `SUNIONSTORE` ran between two `PUBLISH` commands, and a
subscriber on a replica got the second first.

**Cause.** After 30 ms of silence, the proxy selected another shard for the connection's messages. The first message was answered, but still
awaited its commit.

**Fix.** From its first sent message on, a connection keeps its shard until that is removed.

**Rejected.** Changing the shard after the retry timeout: a primary that only the proxy cannot reach may still have the message queued.

**Cost.** `PUBLISH` waits for a slow primary or a failover. While the shard is down, it gets `CLUSTERDOWN` until the client reconnects.

**Tests.** `MessagesKeepTheirShardWhileItsPrimaryIsSilent` and `FirstMessageOfAConnectionAvoidsAStoppedShard`.

**Variant.** The next tester found that no reply to `PUBLISH` or `SPUBLISH` cleared a shard's `is_down`. So after one outage, a proxy that only published
failed each message at once during any short silence. For any request, that mark now counts only with a refusal or a present outage of
half the timeout (`RequestWaitsForASlowPrimaryAfterAnEarlierOutage`).

**Second variant.** That tester also found that a script without keys still changed its shard. One that may publish is now routed like
`PUBLISH` (`KeylessScriptsKeepTheirShardWhileItsPrimaryIsSilent`). The cost is that it waits for that shard even if its undeclared keys are
on another. That includes an `EVALSHA` whose source the proxy has yet to learn.
