# Hash field TTLs

## Problem

One cart with a field TTL stopped an import. Valkey's behaviour is weaker than this store's guarantees for keys:
`HLEN` counts expired fields, and a hash whose fields have all expired exists until it is reclaimed. Here every
count and listing is exact, on replicas too, and nothing may cost more while the feature is unused.

## Design

The rejected options were judged by reasoning and were not built.

| Question | Chosen | Rejected |
|---|---|---|
| When does the hash expire? | The spare fourth entry layout stores the earlier of the key's and the last field's deadline where a deadline always is. Marks, forecasts, merges and replica barriers needed no change | A second predicate, which every listing would have to call |
| Small hashes | Still packed, with 6 bytes per field | A table at the first TTL, as in Valkey 9.1: 433 bytes for four fields against 173 |
| Order of deadlines in a large hash | The counted B+ tree that a `LargeCollection` already has for sorted sets. `HLEN` is one search | The table's deadline bounds. They give no maximum, and `HLEN` would have to mark a million fields |
| `HRANDFIELD` among mostly expired fields | The table's marks mean "has a deadline", so a draw comes from the unmarked entries or from the live part of the tree | Rejection sampling, which is linear then |
| Finding hashes to reclaim | The bounds of the key index, plus 16 flags in a segment's padding | An index of hashes, which costs memory and would have to follow slot drops, publications and their rollback |
| `WATCH` | It compares the number of live fields, and deleting a field signals nothing | A separate effect for reclaiming |

## What went wrong

- Rebuilding a segment restored a field's past deadline as its bound, but not the table's bound. The property test found it.
- I assumed that a source's replication stream can be replayed on fields that never expire. With active expiry off,
  `HPERSIST key FIELDS 2 expired live` is replicated whole by Valkey 9.1 and Redis 8.8, and so is `HEXPIRE` by Valkey. The
  import revived the expired field. `--follow` now fetches such keys. An append-only file has no times that could tell.
  Valkey revives the field when it loads its own file, and a running Redis does so for `HEXPIRE`. Only Redis's `HPERSIST` loads
  differently, so the import refuses a logged `HPERSIST` unless all of its fields must have been live.
- Redis accepts and logs options after the fields. The replay reorders them.
- A survey case that waited for 50,000 or a million fields to expire timed out after 60 s on both peers, whose counters of
  expired fields stayed at zero. I did not find the cause, and removed the case.

## Cost when unused

Callgrind, millions of instructions in `execute_request` and `apply_effects`, for 37,000 scripted commands on holds, carts,
counters and checkouts. `MEMORY USAGE` stayed 52 for a hold, 116 for a cart and 589 for a table-encoded hash.

| Build | Primary | Replica |
|---|---|---|
| Before | 65.06 | 35.41 |
| With field TTLs | 66.02 | 35.95 |
| And `find_cell`, `lower_bounds` and the option parser inlined | 65.09 | 35.18 |

A 22-byte header with a 16-bit key size made `get_key` large enough that GCC stopped inlining `set_entry`. The storage
benchmark's strings took 1.4% more instructions. With 24 bytes, forced inlining and one bound per write it was 0.4%.

## The worst gap

Renewing a field among a million was only level with Valkey, because each node erases it from the tree, and each comparison
reads another field. Finding it in its leaf by address, and reading the tree's ends directly, took `HEXPIRE` from
12 (11-12) to 11 (9.5-12) CPU µs over three nodes, and `HPERSIST` with `HEXPIRE` from 19 (18-20) to 16 (16-18). Valkey took
13 and 23. The machine was loaded, so only the second gain is beyond the noise. Deadlines in the inner nodes would save more misses.

Two million fields of one hash with one deadline were reclaimed in 2.3 s. Meanwhile `HLEN` was exact, and took 0.6 ms at the
median and 5 ms at most (one run, in closed loop).

## Many hashes at once

`DBSIZE` was polled every millisecond while a million keys reached one deadline. These are the longest replies of one run,
in milliseconds, on a loaded machine.

| What expires | Primary | Replica |
|---|---|---|
| Strings | 12 | 12 |
| The last field of each hash | 22 | 12 |
| One of two fields | 95 | 175 |
| The same, once the burst detector sampled field deadlines too | 13 | 14 |

No key expired in the third case, so there was no forecast, and `DBSIZE` visited every hash whose bound was due.

## Details as of 0.4.0: field deadlines

A hash with a field deadline is an *expiring hash* (`expiring_hash.h`). Its entry stores the key's own deadline, and
the earlier of that and its last field's. The expiry predicate, index and forecast use the latter, so a hash whose last
field has expired is an expired key. Other hashes keep their size.

| Encoding | Field deadlines | Extra memory |
|---|---|---|
| Packed | Six bytes after each value, within the same limits. It becomes an ordinary hash when none is left | 20 bytes, and 6 per field |
| Large | In the field's entry. A counted B+ tree orders such fields by deadline, so `HLEN` takes logarithmic time | About 20 bytes per expiring field |

Reads skip expired fields and never delete them. A replica treats the deadline of each field that a reply depends on
like a key's. `WATCH` sees a field expire, but not its later deletion. Staged fields never expire.

The deadline bounds also cover fields. Marking flags a group of buckets in which a live hash has expired fields, and the
primary deletes those at up to a million per second plus the rate of new field deadlines.
A node also builds a forecast before very many hashes lose a field at once, so that `DBSIZE` need not wait for the marking.
