# A failed restart ended the agent

**Found by** an independent tester (a model). On a full disk, SIGUSR2 ended the agent, and nothing restarted its nodes afterwards.

**Cause.** The new program rewrote `agent.pid`, and exited after any error, as at a first start. So did a node's configuration file that
could not be written, a busy `agent-port`, an unreadable shared log, a failed `fork` or `exec`, and an invalid `--config` when
a node's `CLUSTER RESTART` caused the restart.

**Fix.** A restart writes neither `agent.pid` nor `started-nodes`, and always checks the configuration first. After any other error the
agent supervises its nodes without a service, and retries every 5 s. It recognizes a restart by its own ID in `agent.pid` and the
inherited signal mask, which earlier releases leave too. The ID alone can repeat in a container.

A first attempt left `agent.pid` alone, and `cluster restart` timed out: nodes derive the agent's run ID from its modification time.

**Cost.** Only the log shows a failed restart. With an invalid `--config`, `CLUSTER RESTART` restarts its node with the former
settings. A new process, as after SIGKILL, still exits on a full disk.

**Tests.** In `tests/integration/test_agent_supervisor.py`, `test_agent_restarts_without_writing_its_files` and the three after it.
