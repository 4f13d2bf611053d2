# The upgrade from 0.3.0 divided each node's connection limit by six

**Found by** an independent tester (a model). 2,960 of 4,200 clients could reconnect.

**Cause.** `cluster restart` only re-executes the agent, which keeps its hard descriptor limit. Six nodes then shared what each had had.

**Fix.** An agent that finds running nodes without an assignment starts enough servers for `maxclients` connections on each node, and logs that. With the limit of
0.3.0's unit, 65,536, a server gets three nodes.

**Rejected, by reasoning.** The same rule at every start would give each node its own server under the common limit of 4,096, although no client has relied on more.
A refusal would need the number of clients, which may be low during the upgrade.

**Cost.** Such a host uses more CPU time until its limit is raised and its assignment deleted. Three tests that expect shared servers after an upgrade now set `maxclients`.

**Test.** `test_upgrade_to_shared_servers_keeps_the_connection_limit`.
