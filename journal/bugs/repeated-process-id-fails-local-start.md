# A repeated process ID failed `slotkv local start`

**Found by** an independent tester (a model). In a restarted container, `local start` reported that a node had exited, and stopped the cluster.

**Cause.** A new agent got the ID in its stale `agent.pid`, took that for a [restart](failed-restart-ends-agent.md), and kept the stale
`started-nodes`. `local start` also accepted the stale `agent.pid`, and could read the list before the agent wrote it.

**Fix.** Every check for a restart also requires the inherited signal mask. `local start` deletes `started-nodes`, and waits for a new one.
It keeps `agent.pid`, which may belong to a running agent in another PID namespace.

**Cost.** An agent in a restarted container exits on a busy node port or a full disk, as at any other start.

**Tests.** `test_new_agent_with_the_former_process_id_lists_its_nodes` and `test_local_start_awaits_an_agent_with_the_former_process_id`.
