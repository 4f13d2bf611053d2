# Starting and supervising a host's nodes

## Fork without exec

With address randomization off, twelve nodes on one core used 0.89 times the CPU time, presumably because
a core's branch predictor is indexed by virtual address. Forking all nodes from one parent gives them one
layout and keeps randomization. So `slotkv-agent` contains the server.

Twelve shards on three agents and three cores, 75,000 operations/s, alternating, on a machine that was busy
with other work (load average 90 on 32 cores). The second row stops the nodes and has `local start` execute
`slotkv-server` beside the running agents. µs of server CPU time per operation:

| Nodes | Total | User |
|---|---|---|
| Forked | 23.6, 27.0, 27.2, 28.3 | 10.4, 11.8, 12.3, 13.1 |
| Executed | 30.8, 28.8, 29.9, 29.6 | 15.1, 13.7, 13.6, 13.6 |

The ratio of the medians is 0.91. Forked nodes also share their relocated pages: 360 idle nodes have 1,450 MB
of proportional set size with their agents, and 1,657 MB without. The cost is that an address leaked by one
node is valid in its neighbors.

A restart executes the installed `slotkv-server`. A single-threaded helper process could keep forking, but its
nodes would run the old release after an upgrade, and an adopted node has another layout anyway.

## What a forked node must not inherit

Opening the agent's service first would give each node the directory lock, the listeners, OpenSSL's state and a
copy of the loaded shared log. Running the nodes first would start them although the agent may still fail. So
the nodes are forked first and wait on a pipe, and exit if it closes without a byte. jemalloc's background thread
used to start before `main`; each process now starts it itself.

The command line cannot be overwritten in place: the node's may be longer than the agent's, and a title that
extends into the environment ends at its first NUL. `PR_SET_MM_MAP` sets it exactly and needs no capability.

## Smaller decisions

- **Exits** are watched with one pidfd for each node, which also works for adopted nodes and needs no polling.
  An idle agent with 120 nodes uses 0.09 to 0.14% of a core.
- **A node's file** holds the agent's lines, marked, and its own. Overwriting the file would drop the password of
  a node that moves under an agent. Merging without marks would keep a setting that the operator has removed.
- **A locked data directory** means that something else runs the node. The agent waits for it instead of
  reporting a busy port, which is all that a node-by-node move from `slotkv@PORT` needs.
- **jemalloc has one background thread.** It started up to three more as arenas came into use. The soak test once
  saw a node go from 10 to 11 threads, and these were the only ones that start late.

## Placement

Round-robin assignment already kept a shard's members apart, but formed groups on three hosts only by accident.
The planner now gives the three hosts with the most free nodes as many shards as it can while the fourth still
fits. Primaries are a bipartite matching, which gives every host a third of its nodes, rounded, for any host
sizes. The former greedy rule had no such guarantee.

The first version gave each simulated host of a local cluster a range of ports. With primaries spread over hosts,
that broke the documented order of ports, the primaries first, on which benchmarks rely. Ports now keep their
order, and a host is the set of nodes that name one `agent-dir`. Older directories get agents by the same rule.
