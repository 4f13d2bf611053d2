# Five smaller faults of transactions through a proxy

**Found by** independent testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| In `MULTI`, shard channel counts omitted other shards | One shard ran the command | `CROSSSLOT` if it covers another shard | `TransactionCountsNoShardChannelsOfOtherShards` |
| A group named `block` made a stream read blocking | Any argument counted | The options are parsed | `NamesThatEqualBlockDoNotMakeAStreamReadBlocking` |
| `SPUBLISH` or `SORT BY` on two shards got `CROSSSLOT` | Each had to run on the decider | A participant locks the channel's name, or each key of the pattern | `TransactionPublishesOnSeveralShards`, `TransactionSortsByPatternsOnSeveralShards` |
| A 70 MiB `MSET` got a protocol error, and size limits gave `ERR` | All commands were one argument | Several arguments, and `CROSSSLOT` | `OnlyTheShardsThatDoNotDecideHaveASizeLimit` |
| `CLIENT INFO` omitted watches and queued commands | The nodes hold them | The proxy counts them | `ClientListShowsTheWatchesAndTheQueuedCommands` |

**Cost.** A transaction with a `SORT` pattern on a participant runs alone in its connection's pipeline.
