# A tracking client's pipelined scripts multiplied its invalidations

**Found by** an independent tester (a model), as a regression of [the fix for own writes](cache-misses-own-write.md). Through a proxy,
1,000 pipelined scripts got 900,000 pushes. With 3,000, the proxy stalled for seconds, took over 1 GiB and closed the client.

**Cause.** A script may read and write any key, so each invalidation was attached behind every pending script. It also stayed pending,
and each further reply of that iteration attached it again.

**Fix.** `InvalidationPlanner` attaches it behind the first script, behind a later write only after a read of its key, and once behind
the whole pipeline. A request carries each key once, and an invalidation is planned once, in linear time.

**Cost.** A script that follows a pipelined `EVAL_RO` and an earlier script invalidates all keys instead of repeating more than 8.
The fix left [a late invalidation](late-invalidation-of-pipelined-script.md).

**Tests.** `OwnWriteTest.PipelinedWritesGetALinearNumberOfInvalidations` and `ScriptInvalidatesWhatWasReadBehindAnEarlierScript`.
