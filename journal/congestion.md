# A saturated network

## Problem

On 40 servers and 40 clients near the packet limit of their tunnels, build c155f7c answered 600 to 18,000 `MOVED`
and up to 83 `CLUSTERDOWN` per run without an election. Its checkout p99 was 575 to 1,048 ms, and Valkey's 140 ms.

The runs below used 6 servers with nine nodes each and 6 clients, for 6 s, once unless two figures are given. A
machine's tunnel is limited to one core, which is full at about 45,000 unbatched operations/s.

## The redirects

Without a change of roles or slots, a replica refuses a read if it lags by 5 s, or if the read's barrier takes
a second. The second gives `MOVED`, or `CLUSTERDOWN` if the primary seems silent at that instant, which two
retransmission timeouts suffice for. All barrier reads behind it on the connection are then refused at once.
The redirect sends them to the primary whose slowness caused it, and makes real clients reload the map.

The small cluster reproduced this only weakly: 19 refusals in one run whose longest read took 1,052 ms, and 2 under
packet loss. `CongestionTest` reproduces it deterministically. That it explains all refusals of the large run is an inference.

| Option | Verdict |
|---|---|
| A longer timeout | A replica that is cut off would hold its clients longer |
| A timeout that follows the round trip | The estimate lags behind a burst of losses |
| `TRYAGAIN` | Still a retry, and many clients report it as an error |
| No timeout while the primary is heard | Unbounded if only the replica's messages are lost |
| The same, up to `replica-read-timeout-ms` | Chosen |

## Other work that congestion created

- **Read indexes became log entries** at a round trip above one heartbeat interval. The timeout now adds two round trips.
- **Hedges.** The second replica gets a message every millisecond once the first is 1 ms late, which under congestion is
  always. A stream with a message in flight now sends at most 16 small ones per round trip.
- **The generator's probes.** One silent connection of a pool made it queue the shard's operations and probe all members
  every 10 ms. Probing only a node that is silent on all connections cut the replicas' `MOVED` to probes from 4,388 to 210.

With 70 ms of delay and 5% loss on each server's output, at 90,000 operations/s:

| System | Servers' packets/s | Retransmissions/s | Mean commit, ms | Checkout p50, p99, ms |
|---|---|---|---|---|
| c155f7c | 620,000 | 2,939 | 327 | 434, 958 |
| Before, without agents | 604,000 | 2,599 | 313 | 418, 950 |
| After, without agents | 454,000 | 1,574 | 216 | 324, 737 |
| After, with agents | 466,000 | 1,460 | 262 | 422, 1,040 |
| Valkey | 379,000 | 2,188 | | 541, 1,229 |

With agents, one loss stalls all shards of a link, and the nodes shared less than half of the time.

## Why it degraded worse than Valkey

We suspected replication and barriers. That was wrong: at four times the load, commits still took 16 ms. The
**clients'** tunnels overflowed. Valkey's client sends nothing on a connection while a `WAIT` is outstanding, so it
batches more as delays grow. slotkv's client sends each request at once, and BBR does not slow down for loss.

| 900,000 operations/s offered, 24 connections per client and node | Served | Clients' retransmissions/s | Checkout p99, ms |
|---|---|---|---|
| c155f7c | 627,000 | 33,699 | 9,175 |
| slotkv | 568,000 | 31,054 | 9,175 |
| slotkv, with the old probes, whose queueing throttled the client | 879,000 | 49,336 | 6,947 |
| Valkey, with the old probes | 902,000 | 4,278 | 1,458 |
| slotkv, clients with Nagle's algorithm | 900,000; 901,000 | 81; 74 | 270; 266 |
| Valkey, the same | 909,000 | 103 | 401 |
| slotkv through proxies (32 connections to each) | 898,000 | 1 | 56 |

We found no way for a server to limit its clients' packets, since a receive window counts bytes. The remedies are
the proxy, or Nagle's algorithm in a multiplexing client. The generator's default remains to send at once.

## The cost of barriers

The on-sale has one barrier wait for every 500 operations. A read index is two messages and up to two wake-ups, which
makes at most 3% of the replication messages. No checkout waits for one. Putting the request in an acknowledgement
would save those messages, but would delay the read until a sync. It was not built.

## A false alarm

Several audits lost their connections, and the error always named the same machine. We searched for a stuck node and a
broken tunnel. The cause was the benchmark: servers left a measurement before the clients' audits, and the script then
destroyed the cluster.
