# What the survey found

Old and new alternated three times with `--durability replicated`, by the method of
journal/survey-results.md. All changes were measured together; each row names those on its path.

## Collections of a million elements

| Case | Change | Old | New |
|---|---|---|---|
| `COPY` of a list, ms | No undo records inside a new large collection; count children from the nearer end | 728-839 | 378-644 |
| `COPY` of a hash, ms | No undo records | 968-1,268 | 751-1,085 |
| `COPY` of a sorted set, ms | The same, and insertion in rank order | 2,489-2,641 | 702-982 |
| `SUNION`, ms | The map is reserved and uses the tables' hash function, so it is accessed in order | 840-992 | 317-396 |
| `SUNIONSTORE`, ms | The map, and no undo records | 1,677-2,073 | 838-927 |
| `ZUNIONSTORE`, ms | The same, and sorting first | 2,453-2,552 | 1,127-1,196 |
| `SINTERCARD`, ms | Prefetch in groups of 32 | 116-132 | 81-110 |
| `SINTERCARD LIMIT 10`, ms | Stop early | 11-12 | 0.27-0.33 |
| `ZADD`, CPU µs | Search tree nodes in two prefetched groups | 16-18 | 11-14 |
| `ZRANK`, CPU µs | The same | 3.0-3.2 | 2.2-2.6 |
| `ZREMRANGEBYRANK`, ms | Prefetch, and a check of both ends before a search | 502-594 | 441-477 |

`SDIFF` did not gain (177-202 and 157-198 ms). A quarter of a set's `COPY` is probing, because
elements that arrive in hash order crowd one end of a growing segment.

### List blocks and element runs

A second round, against the result of the first. It includes unrelated changes to the log writer and to
malloc's settings, which halved `SMEMBERS` (74-90 to 33-42 ms) with no change on its path. So up to that
factor of a row's gain may be theirs.

| Case | Change | Old | New |
|---|---|---|---|
| `LTRIM` of half, ms | Blocks in an AVL tree that splits and joins | 55-98 | 0.38-0.52 |
| A list of 19-byte items, MB | The same | 50.2 | 21.8 |
| `LMOVE`, CPU µs | The same: a loss | 3.0-3.2 | 3.4-3.8 |
| `LRANGE` of all, ms | The same, and one allocation for the reply | 56-75 | 24-31 |
| `SINTERCARD`, ms | Prefetch what `memcmp` reads | 136-145 | 59-79 |
| `SUNION`, ms | The same, and lookups instead of a map | 383-453 | 82-122 |
| `SUNIONSTORE`, ms | The same, and runs of 32 elements | 889-1,278 | 301-495 |
| `COPY` of a hash, ms | Runs, and a table of the final size | 971-986 | 374-581 |
| `COPY` of a list, ms | Runs and blocks | 448-580 | 229-293 |
| `ZREMRANGEBYRANK`, ms | Runs | 438-540 | 163-215 |
| `HSET`, CPU µs | Runs on the replicas | 3.7-4.1 | 2.4-3.3 |

- Half of `SINTERCARD` was a cache miss in `memcmp`, on entries that had been prefetched. `memcmp` loads a
  masked 32-byte vector, and waits for the next cache line even if the key ends before it. Prefetching that
  line alone took 157-182 ms to 72-107.
- Blocks were first immutable, so each push or pop copied up to 2 KiB. `LMOVE` cost 3.1 µs against 1.9 in one
  run. Spare capacity at the ends recovered most of that. What remains is probably the deeper tree and the copy
  of a popped item for rollback.
- A flat array of blocks would make the ends cheaper, but `LREM` quadratic. It was not built.
- Blocks and runs alone did nothing for a list's `COPY` (423 against 304 ms, one run). Most of its time is page
  faults and copies for about 35 MB of effects. Only a new effect kind that names the source would match the
  peers' 7 ms. A replica of the previous version could not apply it, which is too much for a rare command.

### A list's COPY again

`COPY` of a million 19-byte items on a real shard with its data in tmpfs, as the median (range) of seven
alternating runs on a loaded machine. The last three rows are a second series.

| Build | ms |
|---|---|
| Before | 201 (176-362) |
| One encoding loop for a run, no `rep movs` for each item, one key hash for each run on replicas | 220 (149-376) |
| The same | 224 (192-451) |
| With jemalloc's `thp:always` | 221 (148-1,202) |
| One effect that names the source (`experiments/list-copy-effect.patch`) | 27 (15-68) |

The second row is kept for its CPU time. In `slotkv-storage-bench collections` (six runs), a copied item went from
95 (63-107) to 81 (58-95) ns on the primary, and from 86 (56-103) to 60 (35-68) ns on a replica. Hashes and sorted
sets showed no gain. A client sees none, because it waits for page faults and copies of the log entry on two
nodes. The new effect is the only fix found. It needs a new format version, and slot streams must expand it for a
receiver that lacks the source, as they do for a rename.

## Barriers

100 replica reads, one of them `DBSIZE`, in a pipeline of 10,000 took 59-60 µs, against 37-55
without a barrier. Reading up to 1 MiB ahead during the wait, and requesting the next barrier on
waking, made that 46-47 µs. With a just-expired key instead: 56-62 and 43-52 µs. With default
durability on a loaded machine no gain was visible (111-145 and 95-120 µs). A pipeline of 100 still
waited for one commit each time, until the [read index](read-index.md).

## Large values: no demonstrated gain

[large-values.md](large-values.md) continues this.

The guess was that user-space copies dominate. They do not: two thirds of a primary's time for a
1 MB `SET` is in the kernel, in sockets and the page cache. Reserving the announced request size,
ending a batch after a large request, stopping a peer read at the end of a large frame and a
three-lane CRC32C together gave 8.1-12.7 ms of CPU time against 9.7-15.3, ranges that overlap. At
128 KB it was 0.98-1.07 ms against 1.08-1.27.

jemalloc's `thp:always` cut the primary's page faults from 116,000 to 18,000 in one run without
lowering its CPU time, and `oversize_threshold` made no clear difference. Neither was kept.
