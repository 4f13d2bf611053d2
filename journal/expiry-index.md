# Expiry index

## Problem

`DBSIZE`, `RANDOMKEY` and `SCAN` run inside checkout transactions and must not count or return an
expired key, even when a million holds have just expired. Slots move in constant time, so their part
of the index must move with them. The memory target leaves about 4 bytes per key.

## Options

The per-bucket bound is 6 spare bytes of each bucket, with a hierarchy of bounds above it. The heap
(`experiments/expiry-heap.patch`) and the timing wheel (`experiments/expiry-wheel.patch`) were built in
their cheapest form: one for the whole node, a 16-byte item for each write, and lazy deletion. Neither
gives exact counts or follows a slot that moves.

A million holds in 136 slots. Nanoseconds, as the median and range of three alternating runs, on a
machine with a load average of 90 to 130 on 32 cores.

| | Per-bucket bound | Heap | Timing wheel |
|---|---|---|---|
| Resident bytes per hold | 71.3 | 95.3 | 95.3 |
| Resident bytes per cart | 136.3 | 152.4 | 152.4 |
| Overwrite with a later deadline | 286 (193-387) | 391 (336-1,072) | 412 (326-1,078) |
| Insert one hold and reclaim one | 2,007 (1,265-3,506) | 878 (667-1,083) | 455 (392-511) |
| The same in 16,384 slots | 1,346 (765-1,578) | 730 (661-916) | 600 (518-644) |
| Reclaim, when all expire at once | 216 (214-418) | 378 (230-382) | 349 (210-383) |

The wheel wins steady expiry clearly. To find one due key, the bucket index reads eight buckets and
about six entries, and it does so on each node. But the wheel and the heap miss both memory targets,
and grow by 16 bytes with every renewal until the old deadline passes: 960 MB at 100,000 renewals per
second of 10-minute holds. Removing old items instead needs a back pointer in each entry and another
cache miss for each write. A renewal in the bucket index touches nothing beyond the bucket that the
lookup has already loaded. We chose the bucket index.

## Exact counts

Counting expired keys again for each `DBSIZE` would repeat the whole walk until they are reclaimed.
Each bucket has a byte of marks instead, so a key is examined once. Marks also let sampling draw from
live keys only. The plan was a Fenwick tree over slots, but that cannot raise a minimum, so one 16-ary
tree holds both the counts and the bounds.

Marks are a cache that is valid only from the latest marked deadline on, and a rollback can move the
time back. The first version cleared the marks of the attached tables in that case. It missed tables
that were staged or held by an undo record at that moment, which later hid live keys. The property
tests did not find this; rereading the code did. Attaching a table now clears its marks.

## Prefetching

The first version walked depth first and prefetched one group of buckets at a time. It now walks 16
slots level by level, and prefetches all due entries of a segment. Three alternating runs, 136 slots:

| | Before | After |
|---|---|---|
| First count after a million keys expire, ms | 22.5-25.4 | 12.9-14.4 |
| Insert one hold and reclaim one, ns | 1,371 (1,255-1,445) | 997 (919-1,189) |

Replicas advance their index too. Deletions do not raise a bound, so a replica that only applied
effects would walk every key at its first `DBSIZE` or after its promotion.

## Forecasting a mass expiry

Marking costs 13 to 15 ms per million keys, and the first `DBSIZE` had to wait for all of it. These were
rejected by reasoning:

- Parking the request until the marks catch up. It runs inside checkouts on multiplexed connections.
- An upper deadline bound for each segment. One cart with a later deadline defeats it.
- A permanent histogram. Every write would pay for a rare event.
- Marking before the deadline. Every reader of marks would need a second case.

Relative lifetimes expire no faster than they were written, which marking outruns. Only shared absolute
deadlines are a problem, and those are known in advance. So one sampled key in 16,384 predicts the burst,
and a temporary histogram answers counts. Its bins are kept for ranges of table positions, which survive
resizing, and also give `RANDOMKEY` its weights. Without a forecast a write tests one more condition.

That left the replica, whose `DBSIZE` still took 29 ms (27-32) at a million keys. The primary deleted keys
faster than the replica applied the deletions. At a million deletions per second it takes 6.7 ms (6.6-6.7),
and on the primary 6.7 ms (6.1-6.7). These are three runs on an idle VM.

Longest latency in ms when 10 million keys expire at once, in single runs on 8 cores of a busy machine
(`python3 -m benchmarks.stalls --keys 10000000 --expiry-only`):

| | `PING` | `DBSIZE` | `RANDOMKEY` | `SCAN` | Replica `DBSIZE` |
|---|---|---|---|---|---|
| Before, shared disk | 150 | 236 | 236 | 248 | 337 |
| After, shared disk | 6 | 34 | 34 | 34 | 171 |
| After, tmpfs | 8 | 10 | 7 | 7 | 13 |

On the shared disk a plain write waited 37 ms too, behind syncs of up to 26 ms. The replica's 171 ms is
unexplained: the longest loop iteration was 46 ms, and a profiled run with 8.5 million keys showed 34 ms and
no iteration over 15 ms.

Keys that expire during an outage, or arrive already expired, have no forecast.

## Details as of 0.4.0: expiry

A key is expired if its deadline is at or before the reader's time. Each bucket, group of eight
buckets, segment, table and summary node keeps a lower bound on its deadlines. Advancing the index
visits the due buckets and *marks* their expired keys. Counts exclude marked keys, scans and samples
skip them, and the primary reclaims them with ordinary delete effects. Marks are local to a node, and
are discarded if the time moves back. Staged keys never expire.

A backlog of expired keys is reclaimed at a million keys per second plus the rate of new expiring keys.
Marking is faster, but too slow for a command to wait for when millions of keys share a deadline. So each
node samples the deadlines of the next second, plus a quarter of a second per million keys. If over about
130,000 fall within 16 ms, it builds a *forecast* in slices (`expiry_forecast.h`): a deadline histogram for
each table segment, which writes keep current. Counts and samples use it until the marks have caught up.
A forecast is local to a node and lasts three of those periods. It is not counted as used memory, and
takes about 1 MiB, plus 8 bytes per segment and distinct deadline in that time.
