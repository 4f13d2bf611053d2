# Many nodes in one process, under an agent that only supervises

## Problem

The event loop, the links and the log now serve many nodes. Something must decide which process holds which node, start and stop
one node while its neighbors serve, and keep what operators had with one process per node: a log and a PID file for each node,
restarts, and a rolling upgrade. Two members of a shard in one process would turn one crash or one corrupt log into two faults.

## How the agent and its servers communicate

| Option | Assessment |
|---|---|
| The ports on the server's command line | A move would restart the whole server |
| Requests on a Unix socket | Needs timeouts for a paused server, and a way for a new agent to learn what the last one had half done |
| **Files that both sides poll every 100 ms** | The agent writes the assignment, and each server a report. Adoption, a crash during a move and an agent's restart need no code, because no state is elsewhere. The lock of the data directory orders the two servers of a move |

The same poll gives operators `PORT/disabled`. `agent.sock` remains without a protocol: nodes of 0.3.0 find their agent's process
through it during `cluster restart`, and it tells when an agent has written its files.

## One thread for each node

A node's life is one blocking function on its own thread: acquire the resources, load, hand the node to the loop, wait, free it.
A state machine on the loop would have needed a state for each of these steps and failures. The thread sleeps while the node serves.
While a node loads, a private poller on a duplicate of its listening socket answers `CLUSTERDOWN`. The first draft used the loop's
poller, in which a closed duplicate stays registered as long as the original is open.

A node with one process is the same `Server` without the polling, and keeps its log in its data directory. So a dedicated server
is also the answer to a node whose process-wide settings differ. The server reports that, and the agent compares no settings.

## Restarts

`CLUSTER RESTART` has to load a new program, which only the whole process can.

- Waiting until all nodes of the process have been asked needs a timeout, after which some would restart with the old program unnoticed.
- Restarting the process at one node's request, if the others happen to be drained, makes the effect depend on timing.
- **An explicit `SERVER` option** checks all nodes in one iteration, and otherwise refuses. Without it, only the node restarts.

## Moves

`plan_moves` is the only place that separates two members of a shard. A server could have stopped the second member by itself, but with
the agent down nothing would start it again. So the two stay together meanwhile, and `cluster check` says so.

Two guesses were wrong:

- A node that waited for another process's lock counted as starting, which blocked all moves. Taking over three single-node units on one
  host then never ended. Such a node now counts as stopped, and a plan must instead stay the same for 300 ms.
- A saturated server first gave up its busiest nodes of any role. In the first run, all three agents moved nodes within 107 ms of each
  other. They picked different shards only because primaries are busier. Now only primaries move for load, since a shard has one.
  Draining first would have covered replicas too, but needs a way to undo the drain after a crash of the agent.

## Indications

Single runs on a machine with a load average near 50, so none is a published figure.

| Case | Result |
|---|---|
| Six shards on one server per host, closed loop, with the test for an idle core disabled | 1.42 million operations/s, then 1.75 after the first splits at 5.5 s and 2.1 after the second. No violation, longest stall 57 ms |
| The same with no idle core | No move |
| A replica with 500,000 keys is disabled and enabled at 75,000 operations/s | It stops in 256 ms and loads in 310 ms. The slowest checkout took 13 ms in the second of the stop, as in the others, and 43 ms in that of the start. The cause of that was not profiled |
| `cluster restart` of 36 nodes in three servers | A server is back 60 ms after the request |

## Memory

One budget for the client buffers of all nodes would let a busy node borrow from idle ones. But the limiter pauses and evicts within
one node's connections, and a node under pressure from a neighbor would have nothing to evict. So the limits stay per node, and their
defaults shrink until their sum fits the cgroup. Descriptors need no eviction, so all nodes share one count.

## Deleted

The agent no longer forks without `exec`. That shared one address layout among 12 or more processes per core
([agent-supervisor.md](agent-supervisor.md)). With at most one loop per core the reason is gone, and it was not measured again.

## Details as of 0.4.0: servers

The nodes of a *shared* server have one event loop, one log and one link to each other server, which
saves CPU time. They also share its failures: a slow command delays all of them, and a crash is one fault in each of their shards.
A *dedicated* server has one node, and runs as `slotkv-server --config DIR/PORT/slotkv.conf`.

By default there is one server for each six nodes, and at most one for each core. Fewer servers use less CPU time while their
loops keep up, as they do for about twice as many nodes behind proxies. `--servers N` fixes the number, and with as many
servers as nodes all are dedicated. A changed `--servers` applies once the agent starts while its nodes are stopped, and with the `--agent-dir` of its last start.

Each server gets consecutive ports. Give `cluster create` and `add-shard` each host's ports in order, so that the
servers of different hosts hold the same shards, and each gets a third of their primaries.

The agent moves a node to another server, which it starts if necessary, in these cases:

| Case | Move |
|---|---|
| A server has two members of one shard, as on a cluster of one host, or after a replacement | One of them goes to the smallest server without that shard. Until then `cluster check` fails, and `cluster create` waits |
| A node differs from its server in `bind`, `announce-host`, `cluster-secret-file`, a `tls-` setting, `durability`, `batch-interval-us`, `heartbeat-interval-ms` or `busy-timeout-ms` | It gets a dedicated server. A server starts with the values that most of its nodes have |
| For 2 s, a few slots cause most of a node's load, and 5% of that of its saturated loop, a core is idle, and `--servers` is not set | It gets a new server to itself. The shard's primary lets one member move at a time, and moves itself only after 5 s |
| A server's loop has been 90% busy (`saturation-percent`) for 5 s, a core is idle, and `--servers` is not set | Its busiest primaries go to a new server, until they make up 40% of its load |

A move is an orderly stop and a start: the node hands over leadership, closes its connections and loads its data again. A voter
moves only while all members of its shard serve and no other node of the agent is starting or stopping. The
assignment survives restarts, and nodes do not move back. To start afresh, stop the agent and delete `agent/assignment`.
