# One connection from a proxy to each server

## Problem

With 120 shards, a proxy had 360 links, and about one request for each link and tick. A send costs both ends about 5 µs, so the agents
relayed the links through shared memory. That needed sequence numbers, acknowledgements and retransmission on both ends. Once a
server holds 20 nodes, the relay has no purpose: the bytes can arrive in the process that runs them.

## Options

| Option | Result |
|---|---|
| One link for each server, with circuits for all nodes | Not built. Users, views, identities, feeds and maps are state of a link to one node. Each would need a node number, and authentication would move out of the node |
| Whole links inside one connection | Chosen. It costs 8 bytes and one copy for each link and send. The node sees an ordinary client connection, so its authentication, revocation and limits are unchanged |
| The server announces its nodes | Not built. It needs updates for each join and move, and a rule for seeds and names that are aliases |
| The proxy dials each node, and then moves the link | Chosen. A join or a move is an ordinary reconnection, and TLS still verifies each node's name. It costs one short connection for each link |

The server owns the connection, not the node that was dialed. Otherwise that node's departure would break the links of 19 others.

Each link keeps its own output buffer, and a send takes one chunk from each. Writing frames straight into the connection's buffer would
save a copy, but a hot node's requests would then arrive in as many chunks as there are requests.

A shared limit on a connection's output would let the node that runs first fill it each time. So each link may add one chunk between two drains.
With chunks of 256 KiB, a full window and its frame header needed two flushes, and a simulated backlog of 5 MB took 51 ms at one seed, against its test's 50. Chunks now have 512 KiB.

## One client connection

While one request was held behind a migrating slot, every reply made the pipeline route all of its requests again, up to 2,048 of them.
That now happens once per iteration, and skips the requests that reserve no shard. The window is 4,096 requests, because 187,000
requests per second fill 2,048 in 11 ms.

A single connection still has one order of replies. Each reply waits for the slowest shard before it, which includes each handoff
of a slot that the connection uses. Its p99 is therefore that of the slowest of several hundred requests, and an application that
needs a low p99 should use several connections.

## Figures

These are single runs on a machine with a load average of 33 to 66 on 32 cores, so they are only indications. They have 120 shards of 20,000
keys in 18 servers, eight proxies, an offered 1.5 million operations/s, and no transfers except in one row.

| Client connections of each proxy, for primaries | Data on | Operations/s | Server µs | Proxy µs | Checkout p50, p99, ms |
|---|---|---|---|---|---|
| 4 | Disk | 1,501,000 | 6.9 | 2.1 | 10.8, 35 |
| 1 | Disk | 1,035,000 | 8.9 | 1.6 | Saturated |
| 1 | tmpfs | 1,422,000 | 6.9 | 2.0 | 78, 1,311 |
| 1, later | tmpfs | 1,486,000 | 7.4 | 2.8 | 17, 164 |
| 1, with the customer's transfers | tmpfs | 1,463,000 | 8.4 | 3.2 | 549, 786 |
| 16 | tmpfs | 1,501,000 | 7.1 | 2.6 | 82, 434 |

Each proxy had 360 links on 18 connections. In all runs but the first, other processes took a third to a half of the servers' cores, and
replicas were late by over 20 ms. The generator also allows only 4,096 requests on a connection. The former 185,000 operations/s with one connection were not
reproduced first, so the share of each change in the gain is unknown.

With transfers, one connection stays just below the offered rate. A likely cause, which was not isolated: a departure is announced for a migration's whole duration,
and each request for such a slot holds the later ones for the target for a round trip. Announcing it only shortly before the handoff would make that rare.

In the servers' profile, the multiplexer, the node's end of the links and the check of the view take 4.2% together. No function of
theirs exceeds 0.7%. The rest is the nodes' work for each batch, storage and the kernel.
