# A replica read preceded its connection's cross-shard transaction

**Found by** simulator seed 980004508 at commit 2caadc25, as a cycle of three transactions.

**Cause.** A `READONLY` connection pipelined a cross-shard transaction and a single-shard read, and both read one key of a participant.
Between the transaction's prepare and its decision, another client wrote a second key of that participant, and the decider's key. The
transaction saw that write on the decider. The read went to a replica with the position of the prepare, and returned the second key's old
value. So it preceded the transaction in every serial order, although they share a key. A write lock makes the replica wait for the
outcome, which follows all such writes in the log, but a read lock does not. The proxy had sent both requests in order, so the changes of
[deep pipelines](../deep-pipelines.md) were not involved. No write was lost, and no key went backward.

**Fix.** After a cross-shard request that may have taken a read lock, the connection reads each participant on its primary, until that
has answered a request sent after the decision. The position of that reply covers every earlier write. A request that only writes, a read
without locks and a connection without `READONLY` are routed as before.

**Rejected.** Replica reads that wait for read locks would stall on a key that many transactions read. Exempting replica reads in the
checker would weaken the documented order of requests that share a key.

**Test.** `CrossShardReadLockTest` in `tests/unit/proxy/cross_shard_request_test.cpp`.
