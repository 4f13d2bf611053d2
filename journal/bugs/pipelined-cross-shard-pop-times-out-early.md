# A pipelined cross-shard pop returned null early

**Found by** an independent tester (a model). The second of two pipelined pops waited 0 of its 2 s.

**Cause.** Its timeout began when the proxy read its bytes.

**Fix.** It begins when the command starts.

**Cost.** None.

**Tests.** `CrossShardPopTest.PipelinedPopHasItsWholeTimeout`.
