# A link's output could reach another connection of a restarted agent

**Found by** an independent tester (a model), by reading. It was not reproduced on real processes.

**Cause.** A node answers through the agent's connection from which the link's last input came, and a new agent process reuses those IDs.
If the proxy sent nothing meanwhile, another connection got the output and the link's token. Another proxy would discard them.

**Fix.** The node adds its attachment number to the ID, and uses the link's own socket if that differs. No cost.

**Test.** `tests/unit/agent/relay_client_test.cpp`.
