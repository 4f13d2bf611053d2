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
