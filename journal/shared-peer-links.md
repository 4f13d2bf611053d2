# One peer link for each pair of servers

## Problem

With one link for each pair of nodes, a server of 40 nodes sends 80 replication packets for each batch, and socket sends
were the largest part of the profile (6.9 of 19.5 µs for each operation at 12 shards). Nodes must keep their peer ports, because
those are in the Raft membership and 0.3.0 dials them.

## Options

| Question | Options | Choice |
|---|---|---|
| How a server is found | A server port in the membership or the map; discovery on the link | Discovery. A greeting lists the server's nodes, so no stored format changes and a moved node needs no log entry |
| Scope of a route | One for each remote endpoint; one for each pair of nodes | The pair. The queue limit, the backoff and the disconnect then mean what they did, and a 0.3.0 link is a link with one route |
| Duplicate links | "The accepted link wins, unless both dialed at once", as in 0.3.0; a total order | A total order by the dialer's Lamport clock. The old rule assumes at most two links, but 40 ports allow many. A redial after a failure always outranks the dead link |
| Dials at the start | All at once (40 for each peer server and channel); one at a time for each host; a ramp | A ramp: one dial for each host and channel, doubling every 25 ms. With only one, a paused server would delay its neighbors by the 5 s handshake timeout |
| Head-of-line blocking | One FIFO; fragments for all messages; fragments for large ones | A message of up to 1,088 KiB is one frame and is parsed in place. Larger ones travel in 256 KiB fragments, at the cost of one copy on each side |
| Fairness | Always queue for each pair; queue only under congestion | Only once the link has 256 KiB unsent. Until then a message is copied once, into the link's buffer. Queues are served in round-robin order, and a small new one goes first |

## Rejected: progress for all pairs

Bytes that arrive on a link prove that the server runs, so reporting progress to all of its pairs would hide any delay of a heartbeat.
But a primary that has stepped down in a live server would then keep its followers from an election for as long as
another shard saturates the link. Progress therefore goes only to the pair that the frame names. `TCP_NOTSENT_LOWAT` of 1 MiB
bounds what a heartbeat waits for in the kernel instead.

## Results

In `shared_peer_link_test.cpp`, 40 nodes on each side that all send to each other at once open two connections and keep one,
where 0.3.0 keeps 1,600. A message costs one hash lookup on each side and no allocation. The gain in CPU time was not measured
apart from the event loop's.

## Details as of 0.4.0: peer protocol

Two servers share one TCP connection for each channel: replication (0), snapshot (1), gossip (2),
transfer (3) and pub/sub (4). Each message is a frame: a u32 size and that many bytes. With TLS, the frames travel
inside it.

| Step | Sender | Frame |
|---|---|---|
| 1 | Both | `SLOTKVPR`, u32 handshake version (1), and encoded: announced endpoint, channel (dialer only), 32-byte nonce. The nonce starts with `SLOTKVF` and the format version as a u8 |
| 2 | Dialer | HMAC-SHA256, keyed with the cluster secret, of its role and both frames of step 1 |
| 3 | Acceptor | The same for its role, once it has verified step 2 |
| 4 | Both | A greeting, if both have format 4 |
| 5 | Both | The channel's messages, each an encoded struct |

The endpoint of step 1 is that of the node that dials, or whose port was dialed. With a peer of format 3, the link serves only
those two nodes, and a frame is one message. With format 4, it serves all nodes of both servers. Each server numbers its nodes, and
a frame starts with two u16 values (`src/runtime/network/peer_frames.h`):

| First | Second | Rest of the frame |
|---|---|---|
| Sender's index | Recipient's index | A message of up to 1,088 KiB. It is dropped if the recipient has left |
| 0xFFFF | 0 | An encoded `LinkControl`: the greeting (random server ID, link clock, and each node's index and endpoint), an added node, or a removed one |
| 0xFFFF | 1 | A fragment of a larger message: u16 sender, u16 recipient, u32 message size, u32 offset, and up to 256 KiB |

A removal is a disconnect for the nodes that exchanged messages with that node, and so is its announcement by another server.
The link clock is a Lamport clock that counts handshakes. If two servers have several links for a channel, both use the one whose dialer
sent the highest link clock and server ID, and close the others once they are idle. Nodes of one server exchange messages in memory.

The size 0xFFFFFFFF is followed by a renewal of 64 bytes: the sender's HMAC of step 2 or 3, keyed with each of its two
secrets, or twice with its only one. A node sends one whenever its secrets differ from those that it has proven on that connection.

An empty frame on the replication channel is a busy signal for all nodes of the sender: its event loop runs a slow command,
or waits for a core or a lock (replication.md).

A transfer message can ask a replica to forward it to its
primary. The replica adds the sender's endpoint, and no message is forwarded twice. A `MigrationProgress` can end
with the target's rate limit in bytes per second.

A heartbeat ends with a `ClockEcho` and its reply with a `ClockReport`
(`src/replication/clock_messages.h`).

A pub/sub message is an encoded `PubSubPeerMessage` (`src/pubsub/peer_messages.h`): a request or response of a feed,
a replica's messages for the log, their outcome, or the event classes that a member publishes. A proxy sends a feed request as `PUBSUB FEED`.

The body of a replication message is followed by its sender's address epoch, as a varint. A message with
an unexpected epoch is dropped and answered with an `AddressNotice`. A map has spares and their tombstones, and gossip has
`SpareClaim`, `SpareReply`, `LocationQuery` and `MemberLocation`.

If both nodes dial at once, they keep the
connection that the lower endpoint dialed.

| Limit | Value | Beyond it |
|---|---|---|
| Frame during the handshake, and afterwards | 512 bytes, 1 GiB | The connection closes |
| Time for the handshake | 5 s | The connection closes |
| Accepted connections in their handshake | 512 | The oldest closes |
| Data without a TCP acknowledgement, unless the peer is busy | 2 s | The connection closes |
| Idle time | 60 s | The connection closes |
| Send queue of a connection | 64 MiB | Whole messages are dropped |

The send queue limit is a backstop: replication, snapshots and migrations each have a smaller window.
The next message dials again, after a delay that doubles from 10 to 250 ms while attempts fail.
