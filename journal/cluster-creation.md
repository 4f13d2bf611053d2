# The cost of creating a cluster

`cluster create` took 26 s on 1,000 machines, against a target of 10 s. On one busy machine, with three nodes on each loopback
address and data on tmpfs:

| Nodes | 150 | 300 | 600 | 1,200 |
|---|---|---|---|---|
| CPU time of the command, s | 0.24 | 0.30 | 0.57 | 0.93 |
| CPU time of each node, ms | 13 | 14 | 22 | 40 |

The command is about linear. It had one quadratic comparison of endpoints, which we removed without a visible gain. The nodes'
total is quadratic, because every node needs every record. But each node received the map about 20 times:

- A primary published a record for itself, and another for each replica that joined. It now waits up to 1 s for all members.
- A starting node compared digests with all its neighbors, while most records were changing. In a forming cluster it now asks one.
- The command polled every node five times a second. It now polls one, until that one's map is complete.

The first two changes together lowered the bytes sent for 300 nodes from 83, 88 and 86 MB to 45 MB in each of three alternating runs.
We did not measure them separately. The CPU time of a node fell from 28, 19 and 19 ms to 16, 17 and 18 ms. With 1,200 nodes the
machine was overloaded (load average 900), and both builds took 6 to 33 s. Nothing was measured on 1,000 machines.

What remains is one copy of each record from each of a node's log2 N neighbors, and one map from the command to each primary.
Sending a primary only its own shard would avoid the latter, but a node's neighbors would then change while its map grows.
