# Pub/sub and keyspace notifications

A seat map had to poll for expired holds, and a lock library's unlock script rolled back at its `PUBLISH`.
All timings here come from a machine with a load average of 30 to 190 on 32 cores.

## Where messages travel

| Option | Why not, or why |
|---|---|
| Hold them in the commit pipeline and then send them to peers | A crash right after the commit loses them on every node. A replica cannot name events, because it sees only effects |
| Put all of them in the log | One order and no loss, but each `PUBLISH` waits for a sync and needs a quorum |
| Log those of transactions, and send the rest to replicas directly with a log index to wait for | The index stops a direct message from overtaking a logged one, but not the reverse |
| **Log events and those of transactions. Deliver the rest at once, with a copy in the log if a replica subscribes** | Rollback, commit and order come from the log, and a primary has one path to its replicas |

The first three were rejected on paper. The two paths of the last take 0.15 ms and 1.0 ms at a load average of 30.
A new primary forwards the entries that it commits for its predecessor, and recipients discard duplicates by log position.

## Which nodes get a message

Valkey broadcasts, so `SUBSCRIBE` is at once known to work. Lock libraries rely on that. Announcing each subscription to all
nodes needs a full mesh even where nobody publishes, and a restarted publisher knows nothing. Flooding until a filter arrives
sends a first burst everywhere. So publishers pull leased filters and queue until they have them, and a subscription waits
only for lease holders. It waits by pausing the connection, since a retried handler would cost a round trip for each
pipelined `SUBSCRIBE`.

A proxy could resume one feed for each shard from a log position, but nodes would have to keep a history. It takes feeds from
all members instead: three times the bytes, and no gap at a failover.

## Speed

| Change | Before | After |
|---|---|---|
| Look for expired keys every 5 ms while they are announced, instead of every 50 ms at another wake-up | Not measured | p99 12 ms |
| Read the clock after 256 KiB of deliveries instead of 16 deliveries. Short batches multiplied the sends to 1,000 subscribers | 1,300 to 1,900 messages/s, 0.6 of Valkey | 3,600 to 4,100, 1.4 of Valkey |
| Send a message's entry and commit to replicas without coalescing | Up to 2 ms after the commit | Under 1 ms in the simulator. On the machine, noise hid it: 1.1 to 4.8 ms either way |
| Slow a mass expiry while its subscribers are behind | A Python subscriber was disconnected within 250,000 events | It receives all |

Valkey's default expiry looked 400 times slower at p99. With its most aggressive settings it is 7 times slower.

## Faults that tests found

- A paused publisher accepted filter updates that had been queued since before its lease ended. Updates now echo a lease number.
- A primary whose membership check was pending delivered its own replica copies again: 11 of 146 seeds.
- Nodes that a forced recovery had discarded elected a primary. It served nothing, but reclaimed and announced a hold that the
  survivor had renewed: 1 of about 1,600 seeds.
- A key whose deadline was set just after a reclaiming step waited 50 ms on an idle node.
- `SUBSCRIBE` and `UNSUBSCRIBE` in one batch left the connection paused, because no subscriber remained to trigger the confirmation.
- Skipping peers of format version 1 also skipped one that had been upgraded behind a cut link.
- Subscribers on spares and on replicas replaced within a term stayed connected and received nothing.
- A deadline in the past used to be stored, which would have announced keys that never existed. Such a command now deletes at once.

## Cost when unused

Callgrind, on 2,500 pipelines of 20 commands to the primary and 14 to a replica, beside the parent commit with the event checks
compiled out: 215.1, 219.9 and 221.5 million instructions against 218.0, 218.2 and 219.1 on the primary, and 148.3, 151.5 and 152.0
against 148.3, 149.9 and 149.9 on the replica. The checks take about 12 instructions for each request and 50 for each iteration.
