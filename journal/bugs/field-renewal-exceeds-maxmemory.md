# Renewing hash fields exceeded maxmemory

**Found by** an independent tester (a model). On a full shard, `HPEXPIREAT` with 2^53 - 1 took all members from 48 to 341 MiB.

**Cause.** An earlier fix exempted every change of a field's deadline from the limit, because it can split an index node. A packed
field has 48 bits for its deadline, so a later one converts the hash to the large encoding.

**Fix.** Only a hash that is already large is exempt.

**Cost.** On a full shard, a deadline after the year 10888 can get `OOM`.

**Test.** `MemoryLimitsTest.FullShardRefusesFieldDeadlinesThatUnpackAHash`.
