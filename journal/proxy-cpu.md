# The proxy's CPU time and waits in the main job

The target was 2.5 µs per operation, from 3.6 on an EPYC VM with 512 KB of L2 cache. The figures here are single runs of 5 s on a shared Xeon VM with 2 MB, with the ordinary
build and data on tmpfs. There the old proxy took 2.5 to 2.8 µs, 47% of it in the kernel. *Paired* proxies of two builds serve one cluster at the same time.

## Prefetching

With 120 shards, consecutive requests use different shard states, links, circuits and buffers, each through the pointer of the one before. A [prefetch of
replies](proxy-latency.md#cpu-time) had gained nothing at 24 shards, but it loaded only the last two levels, and waited for the others. The proxy now makes one pass for each level:

- It parses up to 32 commands (`ParsedRequests`), and loads their shards, links, idle circuits and output buffers.
- It loads the links, circuits and requests of up to 32 replies.
- While it outputs stored replies, it loads those four and eight requests ahead.

| Paired, µs per operation | Before | After |
|---|---|---|
| 120 shards on 12 cores, two runs with exchanged positions | 2.17, 2.48 | 1.95, 2.28 |
| The same across shards, where the dispatch also skips sent requests | 3.57, 3.14 | 3.19, 3.10 |
| The main job: three old proxies and four new ones | 2.58-2.76 | 2.46-2.56 |

The last row includes a set of slots for each shard, which replaces a scan of all slots for each link after each handoff (0.5% of the profile). We did not time the three
prefetches separately, nor a few shards or single requests, where they are overhead.

## Fewer wake-ups

`experiments/proxy-poll-spacing.patch` sleeps without watching any socket until some time after the last poll. Its variants alternated every 40 ms in the main job.

| Least time between polls | Polls per tick | Sockets read per tick | µs per operation, seven proxies |
|---|---|---|---|
| **None** | 14 | 48 | 2.15-2.42 |
| 125 µs | 8 | 47 | 2.26-2.52 |
| 250 µs | 6 | 43 | 2.19-2.38 |
| 500 µs | 4 | 36 | 2.00-2.23 |

We expected 10% from 250 µs. But a timer's wake-up costs as much as a socket's, and the reads hardly decrease. The 8% at 500 µs would delay each reply and each round of a
transaction by up to a quarter of a tick, so it was rejected.

## The proxy holds few requests

`experiments/proxy-wait-trace.patch` in the main job, for one proxy in 3 s. The other six agree.

| Request | Count | Mean time to its reply, ms | Over 10 ms | Share of the time as the first of its connection |
|---|---|---|---|---|
| Sent at once, and only once | 641,000 | 2.8 | 3,888 | **98.6%** |
| Across shards, since a migration has separated its keys | 129 | 5.1 | 8 | 1.1% |
| Held for an announced migration | 173 | 3.7 | 5 | 0.3% |
| Redirected | 12 | 6.6 | 1 | 0.05% |

No read waited for a change between a primary and a replica. So we removed no hold: over 99% of the slow requests are slow at their servers.
Reads were not routed around stalls sooner either. A late read blocks its connection until it is hedged, whatever later reads do, and saturated servers already cause needless hedges.
After a shard has gained a slot, all of its replica reads still take a read-index barrier until the first reply, although only those of that slot need it.

## What stands in the way

Of a profile with 12 servers, polls take 11%, sends to clients 9%, reads from clients 7%, sends to servers 7%, and reads from servers 3%. A tick needs one send and one read for each
server, and the reads of clients follow their own sends. One send for each client and tick could save at most 6%, and would delay the earlier replies. No user function has over 3%.
