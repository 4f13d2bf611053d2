# Deep pipelines with cross-shard requests

## Problem

With every checkout across three shards, 120 shards served only 790,000 of 1.5 million operations/s, and a proxy took 8.8 µs per operation instead of 3.6.

All figures are single runs of 4 s on a 32-vCPU EPYC VM whose other cores were compiling, so that the same program's CPU time varied by 2x between runs.
The stand-in has 36 shards on six servers, the customer's transfers, and two generators with 171,000 operations/s each. **Each generator has a different
build of the proxy**, so both builds see the same servers and the same noise. From the fourth row of the table on, the two also exchanged their cores every 100 ms,
because one core could be 20% slower than its neighbour.

## Cause

It was a collapse, but not through retries, which were under 3% of the cross-shard requests. While any request of a connection is held, each iteration dispatched
the whole pipeline again, and a cross-shard request is held while it prepares. That visit took 60% of the proxy's profile, mostly in cache misses on a linked list of
4,096 requests. A longer iteration delays both rounds of each transaction, which deepens the pipeline further. One stall was enough, and the queue never drained.

A dump of the pipelines showed a second cause. A read-only cross-shard request reserved its decider's shard for both of its rounds, although it never uses the
client's circuit, and a delayed one also delayed every later checkout of that decider.

## Changes

| Change | Compared with the row above |
|---|---|
| Cache each dispatch in the request's first cache line, with a version of the routes for each shard | One hot counter: 176,000 against 127,000 operations/s. None: 121,000 against 76,000. The visit still took up to 30% |
| A read without locks reserves no shard | No hot counter: 154,000 against 124,000 |
| The cached dispatches in one array (`DispatchCache`) | 144,000 against 124,000, and 140,000 against 110,000, on a slower machine. The visit took 12 to 19% |
| No second visit after parsing, no second parse for the `KeyOrder`, and the first unanswered request from the array | Not measured alone. The visit takes 3 to 5% of the user time |
| Two generations of the `KeyOrder` instead of a sweep, and a smaller `PendingRequest` without a request for the proxy's own replies | 17% less user time with one hot counter |

| The first four together | Before: operations/s, p50 and p99 in ms | After |
|---|---|---|
| One hot counter | 139,000, 93, 1,098 | 171,000, 8.1, 33 |
| None | 136,000, 557, 1,475 | 170,000, 9.2, 61 |

With 120 shards and 17,000 checkouts/s, the transaction table took 5.8% of the servers' profile, much of it in searches of the `std::map` of its peers.
With a hash index beside that map it takes about 3.3%.

At 12 shards and 150,000 operations/s the pipelines are shallow. The proxy takes 7% less CPU time there, and p99 did not change beyond the noise (10.8 and 15.5 ms against
10.0 and 22). Without listings or without cross-shard reads it was 0 to 1.5 ms lower in three of four runs, so dependencies explain little of it.

With the cache disabled for held requests, 60 of 60 simulator seeds with a proxy and cross-shard requests gave identical counts of all operations and faults.

## Slow commits

On an idle machine with a real disk, where a commit took 10 ms, 120 shards then served 1.25 million operations/s with idle time on all cores. A stand-in with
`--batch-interval-us 8000` and 120 shards showed why: two reads of one recent order share keys, and the second waited for *all* requests through the first. So a
connection advanced by only 200 to 400 requests in two rounds. A request now waits for a cross-shard request alone, if that does not share its lock. After any other use
it still waits for the whole prefix, because an answered single-shard read can be repeated.

| 204,000 operations/s offered to each proxy | Before | After |
|---|---|---|
| One hot counter | 95,000 | 175,000 |
| None | 93,000 | 139,000 |

## What failed

- **Single-shard traffic gained nothing.** The first four changes even cost it 11% more user time, since they enlarged each request. The fifth restored the old
  cost. That profile is flat: no function has over 4% of it.
- Huge pages for the proxy's heap (`thp:always`) saved 4% of the user time with single-shard checkouts and 8% with cross-shard ones, but 0% and 5% in total. Their
  effect on resident memory was not measured, so they are off. A thread cache of 2,048 objects per size cost 6 to 8% more user time.
- A faster loop runs more iterations. With 40% less user time, an unsaturated proxy spent 55% more time in the kernel, and only 9% less in total. So CPU time per
  operation understates the headroom.
- The kernel has 43% of the single-shard profile: 23% in sends, and 10% in the acknowledgements that TCP sends from `recv` when two segments have arrived since the
  last send. Reading each client once per tick would avoid most of the latter, but more requests would then miss their tick. It was not built.

## What remains

- Without a hot counter, each `SCAN` or `RANDOMKEY` in a checkout conflicts with every remote part on its shard, and waits for the whole prefix. A request whose
  participant changes through a migration becomes exclusive, which drains its pipeline.
- A new proxy selects the decider of two hot counters by hash until it has seen four listings, and conflicts with the other proxies meanwhile. Selecting again
  at a retry would make each such request exclusive. Following the first listing would let a single one cause thousands of conflicts. Neither was built.
- A hot counter's primary took about 6.5 µs per decision beyond the other servers' load, which is a third of a core at 50,000 checkouts/s.
