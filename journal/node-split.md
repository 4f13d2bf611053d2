# The split of Node

## Problem

`Node::Components` had 35 members with three lifetimes in mind: the process (cluster map, gossip, Lua), one replica's data
path, and its cluster management. A process with many replicas needs the first once and the others many times. `run_batch`
called 25 steps in an order that no comment explained.

"May this node serve?" was computed in four places, from the Raft role, `is_removed` and `is_membership_check_pending`:
`admit_request`, `describe_unavailability`, `is_node_serving` and `INFO`. They disagreed on a removed member that is still
the primary or a replica of its own log. `/readyz` called it ready, `INFO` did not, and admission refused its keys but ran
its keyless writes.

## Options

| Option | Result |
|---|---|
| Keep one class, and only move functions to more files | The state stays shared, so nothing shows what a second replica would need |
| Share the connections and the scheduler between replicas at once | Each replica keeps its client port, so connections belong to it. One scheduler changes behaviour, and belongs with the shared loop |
| **`SharedServices`, `ShardReplica`, `ShardManager` and `ReplicaShutdown`, with `Node` as a router** | Chosen |
| `ServingState` as a variant with data for each state | Only the description of a state needs data, and that is rare. An enum is one comparison on the request path, where there were five |

`ShardManager` has no reference to a connection, and commands reach it through its own interface, `ShardControl`. The
unconfirmed shard time is not a serving state: like a full log, it delays a primary's requests for a round trip and never
redirects them.

Transitions are not asserted. The first idea was that `kRemoved` is final, but a learner whose term is behind the published
record is "removed" until its first append, and a spare returns to `kUnconfigured`.

## What failed

The first version drew the gossip's random seed before the replica's. Two scripted simulator tests then failed, because
they depend on the delays that their seed yields: one expects an `expired` event within 10 ms of a reply. `RandomSeeds`
keeps the former order, so the split changed no test.

## Left for the shared loop

- `SpareNode::leave_cluster` clears the cluster map, which other replicas would share.
- `NodeServices::now`, the settings and the statistics are still per replica.
- `ClusterMap::is_member_removed` is a lookup in each batch. It can be cached by `get_shard_version`.
