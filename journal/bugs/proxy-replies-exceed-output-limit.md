# The proxy took gigabytes for replies and stream reads

**Found by** independent testers (models).

**Symptoms.** With a limit of 256 MiB, the proxy took 5.9 GiB for 500 large cross-shard `MGET`s, which all failed, and 1.7 GiB for 300 paused
pipelines over 60 shards. Such pipelines also livelocked if their clients read. One `XREADGROUP` of 300 KB took 1.4 GiB.

**Cause.** Each connection's first cross-shard request could keep any reply. Each circuit delivered a window of 256 KiB while it was paused, and
the nodes evicted the paused circuits, whose requests were sent again at once. A plan repeated a stream read's options for each stream.

**Fix.** `ReplyBudget` bounds the large replies of all attempts. One that does not fit is given up, and waits in turn for its expected size, which
uses up no timeout. Under output pressure, a pipeline discards the replies of its later reads, and repeats them within a growing window. A client whose stored replies
cannot be repeated is closed at the limit. A stream read has one piece for each shard.

Charging a whole window when a circuit opens would have limited a proxy to 1,000 requests of any size, so the bytes count as they arrive.

**Cost.** Under pressure, a node runs some reads twice. A cross-shard read that names one
stream twice copies its streams to one shard, within the limit for such copies.

**Tests.** `ProxyMemoryTest` (three tests of large replies) and `TransactionPlanTest.StreamReadHasItsOptionsOnceForEachShard`.
