# How the load generator finds a new primary

## Problem

The longest checkout stall is measured at the client, so the client's own delay is part of the
result. Cluster clients usually refresh the whole slot map after an error. With a thousand shards
and many threads that is a lot of traffic at the worst moment, and the map is only as fresh as the
gossip of the node that answers.

## Options

1. Refresh the map on each error, with a rate limit. The limit becomes the stall.
2. Resend the failed operations to another member and follow its redirects. The retry traffic grows
   with the load and goes to the nodes that are holding an election.
3. Queue the shard's operations, and send each member one `DEL` of an absent key every 2 ms. Only a
   primary with a quorum accepts it.

Only the third was built. Probes have their own connections, so reads that a replica holds back
cannot delay them.

## Results

At 100,000 operations/s on one shard with `--durability replicated`, five primaries in turn were
killed with SIGKILL. The longest checkout latencies of those half-second intervals were 18, 19, 14,
53 and 34 ms, while intervals without a kill had 5 to 25 ms. The machine's load average was above 100.

A wrong assumption showed with SIGSTOP. The servers elected a primary after 500 to 515 ms, but the
stall was 640 to 705 ms. The client found the new primary promptly and sent it the whole backlog.
Only at its next health check did it give up on the connection to the old one, so the oldest
operations queued behind half a second of newer ones. They are now retried first.

That gave 609 to 788 ms: a checkout whose first attempt had applied read its order back in a second
request, which queued behind the backlog too. The read is needed only if a migration has changed the
seats between attempts. Without it, three pauses stalled checkouts for 507, 542 and 574 ms.

## Details as of 0.4.0: clients

| `--profile` | Connections to each node | In flight on each | Due operations are sent every |
|---|---|---|---|
| `multiplexed` | 1 per thread | Up to 4,096; 64 on average in a closed loop | 500 µs |
| `pooled` | 256 over all threads | 1 | 100 µs |

A pool uses its connections in turn, or with `--lifo` the one that became idle last. `--nagle` turns off `TCP_NODELAY`.
`--proxy HOST:PORT` sends the load through a proxy, on 32 multiplexed or 512 pooled connections, and as many
for replica reads.

With `--cross-shard`, a checkout has its order, its seats and its counter on three shards, and the reads of orders and the audit
use the proxy too. `--hot-keys 1` or `2` replaces the counter with that many which all checkouts of all processes increment. Their
replies must be unique and ascending, and their final value must equal the confirmed orders. For several processes, `merge` checks that.

With `--rate`, latency runs from an operation's scheduled time. It includes the wait for the next
batch or a free connection, and all redirects and retries. The report gives the resulting mean batch
size. Without `--rate` the loop is closed, which measures capacity but understates latency.

When a primary's connection breaks, or all are silent for 50 ms, a thread queues that shard's operations
and sends each member one small write every 2 ms until one accepts it. During a long outage the
interval grows to 1/128 of its length, and after a second to 1/8, up to 500 ms. If all replies are
slow, the 50 ms become eight mean reply times. Each process sends `CLUSTER SLOTS` once a second, or
less often above 50 slot ranges: every 20 s at 1,000. After a `MOVED` to another shard it asks the
redirecting node at once, but leaves 2 ms per slot range between two requests. A proxy sends no
redirects, so with `--proxy` it always asks that often, and at most every 100 ms.
