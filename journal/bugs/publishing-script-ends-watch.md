# A script that published ended its connection's watch

**Found by** an independent tester (a model). `EXEC` returned null without any change.

**Cause.** The node refused the unordered script, which closed the circuit that held the watch.

**Fix.** While any circuit has a watch, a script is ordered like a message, and so is not refused.

**Cost.** Those scripts await the connection's earlier writes on other shards.

**Tests.** `MessageOrderTest.PublishingScriptEndsNoWatch`.
