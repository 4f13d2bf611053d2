# Remembering committed imports

## Problem

A shard remembered its last 1,000 commits. `IMPORT BEGIN` with an older ID opened a new job, which overwrote
later writes or restored deleted keys. The same happened at once on another shard, after the slots had moved.

Clients choose arbitrary IDs. So in bounded memory a store must eventually forget an old ID or refuse a new
one, and only refusing is safe.

## Options

| Option | Cost | Verdict |
|---|---|---|
| IDs ordered by time, and a watermark | Constant | Breaks released clients |
| A longer history | Hundreds of bytes per job | Only moves the limit |
| A Bloom filter of 4 MiB with 16 hashes | Computed false refusals: 2 in 10 million at a million jobs, 8% at four million | Degrades silently, and cannot be divided when slots move |
| A 64-bit hash per commit, stored with the job's first slot | 8 bytes per job | Built first. A loader that divides its slots by the present map was applied again to the part without that slot, after a migration |
| The same, stored under the job's slots, and copied by a handoff of any of them | 8 bytes per job and owner | Chosen, with an explicit limit of a million and `IMPORT FORGET` |

The hash belongs to slots, not to a shard, because one ID is naturally used on every shard for that shard's
slots. Merging whole shards' sets in a handoff would refuse those jobs.

A retry is checked in three places: at `BEGIN`, by the source of a pull, and before publication, since the slot
can arrive after `BEGIN`.

## Measurements

One run with 192,000 commits on one slot, on four shared cores: the primary's RSS was 20 MB, and a `BEGIN`
spent at most 0.46 ms on the linear search. An index would save that, but need rebuilding after every rollback.
Migrating that slot took 132 ms, because its 1.5 MB of hashes travel with the decision. Sending them with the
copy would avoid the stall, at the price of staging control records. That was not built: the CLI commits a few jobs
per shard and import.

## Details as of 0.4.0: retries

Repeating an import with the same ID never applies it twice to a slot. `STATUS` and `LIST` know a shard's
last 1,000 commits. Every commit also leaves an 8-byte hash of its ID, which follows each of the job's slots.

| Repeated command | Among the shard's last 1,000 commits | Older, or committed on another shard |
|---|---|---|
| `BEGIN` | `already committed` | The same, on the slots' owner. Another shard opens a job, whose `COMMIT` fails with that reason |
| `COMMIT` without `BEGIN` | `OK` | `UNKNOWN` once the shard has 1,000 commits, otherwise `unknown import` |

A shard that holds a million hashes answers `BEGIN` with `IMPORTFULL` until an operator, who knows that no
source will retry those jobs, runs `IMPORT FORGET`. The hashes lengthen a handoff of their slots by under 1 ms per
thousand, and concurrent handoffs carry about 1 MiB of them.

A shard records about 25,000 different sets of a few slot ranges, and 256 KiB of larger sets. A further hash counts twice and
follows every handoff. Its ID then gets `was used for slots that are no longer recorded` for any slot, so make IDs unique in
the cluster.
