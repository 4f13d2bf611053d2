# What the survey found

Old and new alternated three times with `--durability replicated`, by the method of
docs/performance-survey.md. All changes were measured together; each row names those on its path.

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

## Barriers

100 replica reads, one of them `DBSIZE`, in a pipeline of 10,000 took 59-60 µs, against 37-55
without a barrier. Reading up to 1 MiB ahead during the wait, and requesting the next barrier on
waking, made that 46-47 µs. With a just-expired key instead: 56-62 and 43-52 µs. With default
durability on a loaded machine no gain was visible (111-145 and 95-120 µs). A pipeline of 100 still
waits for one commit each time.

## Large values: no demonstrated gain

The guess was that user-space copies dominate. They do not: two thirds of a primary's time for a
1 MB `SET` is in the kernel, in sockets and the page cache. Reserving the announced request size,
ending a batch after a large request, stopping a peer read at the end of a large frame and a
three-lane CRC32C together gave 8.1-12.7 ms of CPU time against 9.7-15.3, ranges that overlap. At
128 KB it was 0.98-1.07 ms against 1.08-1.27.

jemalloc's `thp:always` cut the primary's page faults from 116,000 to 18,000 in one run without
lowering its CPU time, and `oversize_threshold` made no clear difference. Neither was kept.
