# Why pipelines with cross-shard requests collapsed

## Problem

With every checkout across shards, the main job served 1.15 to 1.40 of 1.5 million operations/s, and the proxies were the busiest threads.
All figures are single runs of 5 s on a shared 32-vCPU Xeon VM, with the ordinary build and data on tmpfs. In a *paired* run, proxies of two builds
serve one cluster at the same time, each with its own generator at 214,000 operations/s.

## Who holds the pipeline

`experiments/proxy-wait-trace.patch` classifies each request by what it has waited for. It also charges each request with the time for which it was
the first of its connection. With 40 shards and one proxy that was not saturated, 3 s of eight connections gave:

| Request | Count | Mean time to its reply, ms | Share of the time as the first |
|---|---|---|---|
| One shard | 558,000 | 2.5 | 4% |
| Across shards, without a wait | 37,300 | 5.1 | 36% |
| **A read that failed its validation** | 1,620 | 15.2 | **37%** |
| **Behind a whole prefix** | 2,560 | 13.1 | **20%** |
| Behind one request | 460 | 9.5 | 3% |

We expected the cost of planning and encoding to matter most. It is about 8% of the proxy's time. The collapse had four other causes:

1. **Prefixes.** A listing in a checkout awaited *all* requests through the last remote part on its shard, and the next such part awaited all through the listing.
   A connection then advances by only about 35 checkouts in two round trips, by our estimate, which is too few once those take 20 ms.
2. **Reads that overlap a write.** The read waits for the lock on one shard, and has meanwhile read the old state of the other. It fails its validation, and takes seven round trips instead of two.
3. **Long iterations.** After a burst, an iteration started a client's whole backlog. That delays each round of the running transactions, so the pipelines stayed at 4,096 requests, which do not fit the cache.
4. **The dispatch** visited all of those, although most were answered. It took 16% of the profile.

## Changes

| Change | Paired, 120 shards on 12 cores: checkout p50 without it and with it, ms |
|---|---|
| `Predecessors` names up to six requests. Only a repeatable read or a shared lock is still awaited with its prefix | 21.2, 12.3 |
| `RunningWrites`: a read waits in the proxy, once and for at most 50 ms, if it overlaps a running write on two shards | 17.7, 13.4, and 6% less CPU time |
| A turn starts at most 128 commands while any cross-shard request runs | 13.8, 12.2 |
| Bitmaps let the dispatch skip answered requests, and sent ones while the routes are unchanged | Not timed alone. Its share fell to 8%, and with sent requests to 3% |
| All of these and [prefetching](proxy-cpu.md) | 37.9, 13.2 |

| The whole job | Operations/s of each proxy | Proxy µs | Checkout p50, ms | p99 |
|---|---|---|---|---|
| Paired: three old proxies | 182,000 | 4.5-4.8 | 1,260-1,280 | 1,770-1,820 |
| Paired: four new ones, without prefetching or the bitmap of sent requests | 215,000 | 4.1-4.4 | 58-74 | 190-270 |
| Seven with the first two changes only | 208,000 | 4.2 | 295 | 565 |
| Seven with all changes, and servers that commit a tick with one log write | 210,000 | 3.3-3.5 | 15 | 160-200 |

The price of `RunningWrites` is that a read can wait 50 ms for a write that is itself paused or slow. It knows only the writes of its own proxy. That suffices in this
load, whose reads select their own machine's recent orders. A read beside another proxy's write still takes seven round trips.

## Not built

| Idea | Reason |
|---|---|
| A vote says that its read has waited, and the proxy starts again without validating | It saves two round trips if the transaction has keys on the other shard too, and otherwise costs one |
| A failed validation reads again | Each validation would carry its commands, for the 8% that fail |
| Reading the old value under a lock | The decider must confirm that it has not decided, which races with the decision |
| A second read of one key starts early, and only its validation waits | One round trip of four, for a new phase |
| Less work in the transaction table | Its functions take about 3% of a server's profile, none over 0.9% |

## What stands in the way

The target is all of the load at twice the one-shard p99. The last run served 98% of the load, at nine times the 21 ms of one shard.

- **Bursts saturate the servers.** They take 10.6 µs per operation against 9.3 on one shard, which is 87% of their cores at the mean rate, and a burst has 1.5 times that rate.
  Without listings the run gave 10.3 µs and the same p99, so the ordering no longer sets the tail. A checkout makes ten changes of transaction tables on three members each.
- **Round trips.** A transaction takes two, a read behind a write four, and a request behind a listing that has itself waited six. One shard takes one, and replies keep their order.
  So even with idle servers we expect a p99 of three times that of one shard.
