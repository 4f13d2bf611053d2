# A proxied `SCRIPT LOAD` reaches a node after a later `SCRIPT FLUSH` (open)

**Found by** an independent tester (a model). A node that was paused during the load had the script after another proxy's confirmed flush.
With one proxy and no fault, a script of 900 kB survived a pipelined flush in 1 of 40 runs.

**Cause.** The reply to `SCRIPT LOAD` awaits one node, and nothing orders the other copies before a flush. The first case comes from
[deferring the loads](proxy-script-load-skips-nodes.md). That stays: the bug that it fixed failed requests in plain use, and this one only leaves a script cached.

**Open.** No fix was attempted. The reply would have to await every member, so one silent node would delay each `SCRIPT LOAD`.

**Test.** `DeferredScriptLoadTest.DoesNotFollowAFlushOfAnotherProxy` is expected to fail. The large script has no test.
