# The agent adopted the wrong process, or ignored `disabled`

**Found by** an independent tester (a model), on 0.4.0. After a container's crash, a stale PID file named the new shared server,
and a node that needed its own server never started. After an upgrade from 0.3.0, `PORT/disabled` did not stop a node that still
had its own process.

**Cause.** A dedicated server was identified by any process that could hold the node, and only assigned dedicated servers were
signaled.

**Fix.** A dedicated server is identified by its `--config` argument, and the agent signals one of a disabled node whatever its
assignment.

**Cost.** None in speed, availability or formats.

**Tests.** `test_disabled_node_of_the_previous_release_stops`. The stale PID file was checked only with the tester's script, which
needs a PID namespace.
