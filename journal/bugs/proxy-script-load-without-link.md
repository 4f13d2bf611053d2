# A proxied `SCRIPT LOAD` skips nodes without a link (open)

**Found by** an independent tester (a model). Just after a proxy's start, the script reached one node of six. Just after a node's restart, it missed that node.
`EVALSHA` through a second proxy can then get `NOSCRIPT`.

**Cause.** The proxy [defers a load](proxy-script-load-skips-nodes.md) only for a link that is a known member's, and is connected or in its first attempt.

**Open.** No fix was attempted. Keeping the loads for longer would let more of them [follow another proxy's flush](proxy-script-survives-flush.md).

**Tests.** `DeferredScriptLoadTest.ReachesTheNodesOfALaterMap` and `ReachesANodeWhoseLinkHasFailed` are expected to fail.
