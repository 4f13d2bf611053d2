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

## Latency and throughput before release 0.4.0

```
python3 -m benchmarks.measure_pubsub
```

One shard on loopback, each node on one core of a 32-core AMD EPYC virtual machine. For the first table, other jobs overloaded the
machine, which lengthens every tail. Each figure is the median of three runs, with the worst in parentheses. slotkv has
its default settings and syncs its log. Valkey 9.1 has no append-only file, and *tuned* means `hz 500` and
`active-expire-effort 10`.

| From the deadline to `expired`, in ms | slotkv | Valkey | Valkey, tuned |
|---|---|---|---|
| On-sale at 12,500 operations/s with 500,000 keys: p50 | 5.6 (5.6) | 950 (1,008) | 28 (29) |
| p99 | 12 (12) | 4,784 (5,308) | 80 (85) |
| Maximum | 20 (23) | 8,334 (10,040) | 97 (103) |
| Maximum, on a replica | 47 (61) | No event | |
| A million holds with one deadline: p50 | 729 (786) | 4,456 (4,915) | 1,475 (1,524) |
| The last one | 1,554 (1,565) | 9,050 (9,438) | 2,376 (2,717) |

Logging costs a message one commit. The next table compares it with release 0.3.0, which answered `PUBLISH` without one (add
`--variant old=DIRECTORY`), in alternating runs on an idle machine. The publisher awaits each pipeline, so the log's sync time bounds the first rows.

| One publisher, 64-byte messages | slotkv | 0.3.0 |
|---|---|---|
| Messages/s, in pipelines of 64: 1 subscriber | 74,000 (72,900) | 278,000 (269,000) |
| 1 subscriber on a replica | 77,500 (77,200) | 235,000 (220,000) |
| 100 subscribers | 38,600 (36,500) | 66,000 (66,000) |
| 1,000 subscribers | 4,900 (4,700) | 5,200 (5,100) |
| Median latency in open loop, in ms: 1 subscriber | 1.55 (1.57) | 0.19 (0.20) |
| 1 subscriber on a replica | 1.6 (1.7) | 0.84 (0.86) |
| 100 subscribers | 1.6 (1.6) | 0.76 (0.94) |
| From a script that writes | 0.80 (0.90) | 0.73 (0.83) |

While pub/sub and notifications are unused, a key takes no more memory, and a node keeps no history and sends no more messages.

## Details as of 0.4.0: keyspace notifications

The flags, channels, event names and their order are Valkey's. The classes `e` and `d` are accepted and have no events.
Each node publishes what its own setting selects, and its primary logs what any member selects, also while that member is silent.

| Case | Events |
|---|---|
| A rolled-back command, transaction or script | None |
| A key reaches its deadline | `expired`, when the primary's deletion commits. The primary looks for such keys every 5 ms |
| A write replaces a key that has just expired | `expired`, and then those of the write |
| A hold is renewed in time | No `expired` |
| Import, migration and `FLUSHALL` | None for the keys that arrive or leave |
| A key reaches its deadline during a migration | One `expired`: from the source until the slot is frozen, otherwise from the target after the handoff |
| A key reaches its deadline while an import stages it | None, unless the primary changes before it has deleted the published key, or over 128 MiB of other expiries are due at the commit |
| A read finds no key (`m`) | `keymiss`, after the reply. It is dropped if the log cannot take it |

A backlog of expired keys or fields is announced at up to a million events per second. The rate falls to 25,000 per second while
even the fastest subscriber of that event is over 2 MiB behind, or while 24,576 events have yet to reach its node or proxy.

An import's commit leaves such a backlog to that pace. It waits for the backlog of its slots only if it replaces over 8,192 expired keys, brings over
131,072 (or 16 MiB of their names), or involves a hash with expired fields. Slots that it takes from another shard cannot wait, and are then announced at once.
