# RQ cannot empty a queue across shards

**Found by** an independent tester (a model). `Queue.empty()` and `Queue.delete()` get `CROSSSLOT` through a proxy.

**Cause.** RQ's script declares only the queue, pops each job ID and deletes `rq:job:ID`, which is on any shard.

**Fix.** None. A script runs on one shard, with copies of its declared keys. The proxy would discover one undeclared key in each
rolled-back attempt, so a queue of N jobs needs N attempts and quadratic work, while workers change the queue in between. The
manual lists the call with its workaround.

**Cost.** None.

**Tests.** `test_rq_empties_a_queue_across_shards`, an expected failure.
