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
