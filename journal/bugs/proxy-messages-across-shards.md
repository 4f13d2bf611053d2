# A proxy's messages and writes on different shards were out of order

**Found by** an independent tester (a model), without any fault.

| Symptom | Cause | Fix |
|---|---|---|
| 2 to 4 of 2,000 messages of one connection were reordered | A `PUBLISH` went to the shard of an unanswered write, or else to that of a random slot | A connection keeps one shard for its messages |
| A message of a script or transaction overtook an earlier write, 5 of 200 times | Only a plain `PUBLISH` waited for other shards | Every request that may publish waits |
| A replica read missed the change that a message had announced, 925 of 1,000 times | The proxy advanced only the position of the shard that carried the message | A connection that has subscribed reads from the primaries |

**Which scripts wait.** If all did, a multiplexed client would run one script for each commit, whether or not it uses messages. So `ScriptClassifier`
looks for the word in the source and the arguments, and asks a node for a source that the proxy lacks. It missed a script that
[assembles the command's name](assembled-publish.md).

**Cost.** A pipeline that publishes between writes to other shards takes one commit for each change of shard. `READONLY` has no effect after a
subscription.

**Tests.** `MessagesKeepTheirOrderBetweenWritesToSeveralShards`, `MessageOfAScriptOrTransactionFollowsAWriteOnAnotherShard`,
`ScriptWithoutMessagesWaitsForNoOtherShard` and `ReadSeesTheChangeThatAMessageOfAnotherShardHasAnnounced`.
