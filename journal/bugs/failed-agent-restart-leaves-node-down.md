# `CLUSTER RESTART` left a node of a local cluster down

**Found by** an independent tester (a model). Another node of the same agent had an invalid configuration file.

**Cause.** The node exits, so that its restarted agent forks it. If that restart was refused or failed, only the supervisor could start
the node, and it starts none in a local cluster.

**Fix.** In both cases the supervisor starts the nodes that are down once, as the restarted agent would.

**Cost.** After a refused restart, supervision pauses until the node has exited: 1 to 15 s, as before an accepted one. While a local
agent retries a failed restart, each attempt starts its nodes that are down.

**Test.** `test_local_node_restarts_although_its_agent_cannot`.
