# SIGUSR2 ended the agent if a node's port was busy

**Found by** an independent tester (a model). The agent exited with status 1, and nothing restarted its other nodes.

**Cause.** The new program ran the checks of a first start, which fail as a whole for one busy port.

**Fix.** An agent that finds its own process ID in `agent.pid`, or a running node, leaves that node to the supervisor's retries.
That also covers a start after a crash. An invalid TLS certificate ended the agent in the same way, so `--check-config` now loads
the certificates.

**Cost.** Such an agent reports a busy port only in its log.

**Tests.** `test_new_agent_keeps_running_beside_a_busy_port` and `test_agent_does_not_restart_with_an_invalid_certificate` in
`tests/integration/test_agent_supervisor.py`.
