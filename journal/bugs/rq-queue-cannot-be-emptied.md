# RQ cannot empty a queue across shards

**Found by** an independent tester (a model). `Queue.empty()` and `Queue.delete()` get `CROSSSLOT` through a proxy.

**Cause.** RQ's script declares only the queue, pops each job ID and deletes `rq:job:ID`, which is on any shard.

**Why it cannot work in general.** A script applies completely or not at all, so all keys that it touches must be locked or on the decider at its commit.

1. The keys follow from the queue's content, so only a run finds them. A run cannot wait for another shard, because the decider executes nothing else meanwhile.
   So a first run must be rolled back, and the keys locked and copied for a second.
2. The decider takes no lock, so workers and producers change the queue in between. One new job makes the second run meet another undeclared key, and nothing bounds the attempts.
3. The node cannot know that the script ignores the values, so it must copy two keys for each job. A request may copy 1 MiB from each shard, and a job has
   its arguments. So a backlog, which is what one empties, exceeds the limit: 100,000 jobs on three shards would have to be 31 bytes each.

Such a discovery of keys could serve a small, idle queue. It would be a new feature of all scripts, and would fail when the call matters, so it is not built.
Running this one script as separate commands would give up its atomicity: a failure between a pop and its deletion leaves a job outside every queue.

**Fix.** None. The manual lists the call with its workaround.

**Cost.** None.

**Tests.** `test_rq_empties_a_queue_across_shards`, an expected failure.
