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

## Details as of 0.4.0: links

The proxy keeps one *link* to each node. A link carries a *circuit* for each client that has
requests there. The node serves each circuit as a connection, with its own turn, waits, limits and 256 KiB window. Circuits
are reused, and appear in the node's `CLIENT LIST`. A node accepts eight times `maxclients` of them.

The links to the nodes of one server share one TCP connection. The proxy dials each node's client port, learns which server answers, and moves the
link to the connection that it already has there. That connection belongs to the server, so it stays up when nodes join or leave. Each
node authenticates its link and counts it as one client, and a node that waits delays no other. A node of 0.3.0 has a connection of its own.

Nodes push the map: each its own shard's record, the removed shards and, with a refusal, all slots of the owner, and one node all changes.

Under load, a server reads its clients only at ticks, and tells the proxies when those are. A proxy with over three requests per tick for that server then sends
once, just before each tick. While all requests wait for ticks, the proxy reads its clients only in the half tick before each send.
Without ticks, sends to a server are at least an eighth of its latency apart, which never delays a lone client.

A client has at most 4,096 requests or 1 MiB in flight. One that reads nothing occupies up to 4 MiB, plus a window for each shard.

formats.md has the protocol.

## Details as of 0.4.0: proxy links

A proxy authenticates on a node's client port and sends `CLIENT LINK 3`. After the `OK`, the connection belongs to the
node's server, and both ends send *chunks* (`src/protocol/link_chunk.h`): u8 kind, u24 payload size, u32 link number, and a payload of up to 512 KiB.

| Kind | Sender | Meaning |
|---|---|---|
| 0 Data | Both | Bytes of a link |
| 1 Open | Proxy | Encoded number of a node, which gets the link as a new client connection. Link numbers start at 1 and increase |
| 2 Close | Both | It gets no answer, and later chunks of that link are ignored |
| 3 Greeting | Server | Its first chunk: encoded random ID of the process, and the number of the node that was dialed |
| 4 Schedule | Server | u32 tick interval and u32 time to the next tick, in µs. An interval of 0 says that the ticks have ended |

A server closes a connection that has had no link for 5 to 10 s. A node of 0.3.0 refuses version 3, and the proxy then uses the connection itself as
the link, as a proxy of 0.3.0 does.

On a link, the proxy authenticates and sends `CLIENT LINK 2`. After the `OK`, both ends send
frames (`src/protocol/link_frame.h`): u8 kind, u24 payload size, u16 circuit, u16 client state, u64 value, payload.

| Kind | Sender | Meaning |
|---|---|---|
| 0 Data | Both | RESP bytes of a circuit, which the first such frame opens. The state is a user index and three flags. The value is a log position: the least that may answer, or the one that has answered. From a proxy, 2^64 - 2 marks a script that must not publish |
| 1 Credit | Both | The circuit may send `value` more bytes. From a proxy, 0 says that the client of a blocking command has hung up, so the node closes the circuit if that command waits |
| 2 Close | Both | Each end sends one. From a node, the value 1 says that no unanswered request has run |
| 3 Ping | Proxy | The node returns it on the socket |
| 4 User | Proxy | Encoded name, password and role of the next user index |
| 5 Subscribe | Proxy | Starts (1) or ends (0) the push of all map changes |
| 6 Map | Node | Encoded cluster ID, shard ID, whether the map is complete, and records. Each node names all removed shards. The value is 1 if the node is no primary, and a change of that sends a map. 0.3.0 sends 0 |
| 7, 8 | Proxy, node | Only 0.3.0 sends them. They are ignored |
| 11 Identity | Proxy | Encoded random ID of the proxy's links to this node, and this link's generation. The node closes the earlier ones |
| 12 View | Proxy | Encoded term, slots and slot epochs of the node's shard in the proxy's map, and whether the shard is down. It applies to the following data |
| 13 Departures | Node | Encoded slots and target of each migration from the node's shard whose handoff is imminent |
| 14 User access | Node | A value of 1 if the user with that index may read. Follows each user, and each change |
| 15 Endpoint | Node | Encoded client endpoint that the node announces. Follows the identity. The proxy reconnects if it has dialed another member's |
| 16 Log replies | Both | The proxy requests logged replies, only on a shared connection. From a node, it says that they are logged from now on. The value is a log position, and it is repeated after each ping |

A write's ID is a hash of the link's identity and the circuit's index, plus the data bytes that the link has carried for that index through the end of the write.
An entry ends with one effect of kind 48, whose records are a u64 ID and a sized reply. The reply is empty if it is too large.
A write that has changed nothing gets a record in the next entry of the term, if there is room. `CLIENT OUTCOMES min-term position ids` on a primary returns, for each u64 of `ids`,
the reply, an empty string if it is unknown, or null if no entry after `position` has it.

A redirect or `CLUSTERDOWN` starts with `?` instead of `-`. So does `NOSCRIPT` on a circuit with a view and no watch.
The node then closes the circuit, so no later request overtakes it.

A blocking command that finds nothing is answered with a RESP3 push: its timeout in milliseconds, then the index and value of each
argument to replace from now on. The circuit keeps its position in the keys' queues until it closes. Once a key is ready, the node sends
the empty push `>0`, and the proxy sends the command again. So nothing is popped while the proxy waits.
