# Prefetching every level of a lookup

At 600,000 operations/s, request parsing had 15% of all samples and the handler dispatch 6%. Neither
was computing. The "bucket prefetch" first loaded the slot's table header and directory, one key after
another, and dispatch missed on the slot's access counter. With 16,384 small tables, the per-slot
structures are as cold as the buckets.

Closed-loop multiplexed on-sale, `replicated`, three alternating runs of each pair:

| Change | Thousand operations per CPU-second, before | After | User µs per operation |
|---|---|---|---|
| Separate stages for the table, segment, bucket and entry; slot counters; summary tree | 264, 258, 260 | 273, 274, 311 | 2.23 to 1.93 |
| A stage for the slot arrays; overflow buckets; the allocator's next block; entries freed at commit; windows of 96 requests instead of 48 | 317, 345, 321 | 351, 364, 419 | 1.73 to 1.41 |

The second pair ran later on a quieter machine, and its builds also differ in unrelated commits. Its
parts were not measured separately. We had assumed that the 128 KiB of table pointers and the 16 KiB of
slot states stay cached. After the first change, the two functions that read them still had 13% of a
saturated primary's samples.

Two suspects were too small to change: resolving queued commands again at `EXEC` (0.8% of the primary,
plus its share of hashing) and `compute_slot` (1.5%, and 1.6% in `memchr`).
