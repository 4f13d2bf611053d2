# Memory budgets

## Problem

Limits were checked only for commands flagged `grows_memory`, between commands, and against counters that
omitted undo records. Staged keys and large collections never moved, and their free blocks counted as
served data. Garbage was freed at a fixed rate. Peak RSS of the primary in MiB, one run each of
`tests/faults/test_memory_limits.py --full-size`:

| Input | c155f7c | Now |
|---|---|---|
| An import sets keys, deletes 90% and repeats with larger values; `maxmemory` 512mb | A served `SET` gets `OOM` | No error, 436 |
| `MULTI` of 400,000 `EXPIRE` on an 8,000-byte string; 64mb | 3,274 | `OOM`, 181 |
| `RENAME` to long names on a full shard | Never refused | `OOM` after 2 MiB |
| Eight clients repeat a `ZUNIONSTORE` of 100,000 members | 1,435 | 108 |
| Delete 95% of a hash, then fill 192 MiB with strings | `OOM` at 46 MiB of data | At 192; RSS 227 |

## Choices

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Stopping one command | `KeyWriter` throws from the primitive that exceeds a limit, and the caller of the handler catches | Checking between commands: one `HSET` of 400,000 pairs on a 65,000-byte key copies 26 GB. Ignoring later primitives: handlers rely on their own writes. A `Status` from each primitive: one forgotten check among 72 commands reopens the fault |
| Fragmentation | Every block can move. Free blocks occupy unused serving memory, then the import budget, whoever left them | A heap for each job: up to 6.6 MiB of partly used slabs for each of 1,024 jobs, and publishing must move slabs between heaps and undo that. It also leaves the problem after the commit. A counter of blocks that staging has freed: served writes reuse them, so it drifts |
| Slab tails, up to 9% | Part of each block's charge, so staged blocks pay their own | A proportional split charges an import's tails to served keys that have none |
| Garbage | A write frees as many bytes as it allocates | Making writers wait above a threshold stops them all after `FLUSHALL`. Steps for each effect: one effect can be 64 MiB |
| Undo of earlier writes | Writers wait at `max-uncommitted-size` | Counting it toward a unit's own limit makes `OOM` depend on other clients' timing |
| Oversized replies | Sum the element sizes first, only if the value is large enough to exceed the limit, and stop at the limit | Refusing by the value's memory size would refuse replies that fit |

Charging tails raises the accounted size of a hold from 65.4 to 66.3 bytes. The resident size stays 67.1.
The `ZUNIONSTORE` run took 32 s instead of 22 s on a loaded machine, since it now includes the freeing.

## Wrong guesses

- One client that repeats `ZUNIONSTORE`, even five to a pipeline, did not reproduce the garbage: the node
  frees while it waits for the commit. It takes several clients.
- The log data of a unit seemed covered by its limit of 256 MiB. `RPUSH` of 4,000 items to a 65,000-byte key
  took a 64mb primary to 896 MiB, about three copies of its log data.
  Effects now count three times toward the unit's limit.
- A removal can add memory, when it merges two table segments or splits a list block. Such growth is
  exempt, or a `DEL` could fail on a full shard.

## Details as of 0.4.0: fragmentation

Deletions leave free blocks that serve only their own size class. Each node compacts them in slices. It
moves every kind of block, served or staged: entries, strings, elements, tree nodes, buckets and tables. So
free blocks never cause `OOM`.

| Free blocks exceed | Result |
|---|---|
| 16 MiB, plus a quarter of the data or the unused serving memory, whichever is less | A compaction pass starts |
| 20 MiB, plus the unused serving memory | The excess counts toward the import budget |
| 40 MiB, plus the unused serving and staging memory | `denyoom` commands wait for compaction |
| 40 MiB, plus the unused part of `maxmemory` | A replica or loading node compacts while it applies the log |

Empty slabs return to the kernel beyond 16 MiB, and free blocks of whole pages beyond 32 MiB. Slab headers
and rounding, less than 1% of the slabs, count as data beyond 16 MiB.
