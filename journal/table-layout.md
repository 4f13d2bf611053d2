# Table layout

## Problem

A hold has 50 bytes of content (key, value, deadline) and may occupy 75 bytes of resident memory. A
cart has 106 and may occupy 140. No resize may stall a node, cursors must survive resizes, and the
slot stream must be able to ask whether its cursor has passed a given key.

## Options

These were compared on paper, and only the last was built.

| Option | Objection |
|---|---|
| Chained buckets with two tables during a rehash | Lookups, prefetches, samples and the expiry index all need a second code path |
| One open-addressing array for each slot | A slot with a million keys is rebuilt at once |
| Linear hashing | Merging and reclaiming visit keys in hash order. Keys that arrive in that order all land in one range, which splits only in its turn |
| Extendible hashing over small open-addressing segments | One more dependent load, from a directory that is usually cached |

A segment rebuild touches at most 819 keys, so there is no rehash state at all. Home buckets ascend
with the hash, which makes a cursor a plain number and "has passed" one comparison. With 48-bit
addresses a cache line holds eight cells and the expiry bound. Two segment sizes per doubling keep the
table between 10 and 16 bytes per key.

A hold's entry has 56 bytes and a cart's 120. jemalloc rounds those to 64 and 128, which would miss
both targets, so entries come from slabs with 8-byte size classes. Measured at a million keys in 136
slots: 71.3 and 136.2 resident bytes. Spread over all 16,384 slots, a hold takes 75.5 and misses its
target; 69.9 of those bytes are in allocated blocks.

Large hashes, sets and sorted sets reuse the table and the entry. Sorted sets and lists share one
counted B+ tree.

## Cache misses

Nanoseconds at a million keys in 16,384 slots, as the median and range of five alternating runs. The
machine had a load average near 70 on 32 cores. Each row adds one change.

| Change | Get | Overwrite | Set a cart field |
|---|---|---|---|
| First version | 182 (147-196) | 633 (581-662) | 687 (564-720) |
| CRC16 by slicing-by-8 instead of bytewise | 141 (104-177) | 427 (402-594) | 674 (526-677) |
| One byte of state for each slot; prefetch table counters | 138 (116-226) | 269 (239-365) | 581 (450-630) |
| The entry's line count in the low bits of its address | 140 (79-192) | 288 (200-396) | 452 (306-475) |

The surprise was the check that a slot is stable. It read a 24-byte status from a 384 KiB array, and
its cache miss took 12% of the string benchmark's profile.

With 136 slots and hash tags, none of the changes shows a gain for strings. Three series of eight runs
gave overwrite medians of 284, 181 and 221 ns before, and 247, 236 and 225 ns after. A small loss is
possible there. The noise was too high to tell.

## Page faults

Zeroing huge pages took 47% of the transfer benchmark's profile, with single batches of 10 to 19 ms.
The likely cause is that the host backs a virtual machine's memory on first access. The allocator now
maps one chunk ahead, and a server thread populates it. Three alternating runs on a real shard, each
creating 100,000 strings of 4 KB with 16 requests in flight (closed loop):

| | p99, ms | System time of the event loop, ms |
|---|---|---|
| Faults on the event loop | 13.6, 9.1, 7.3 | 1,940, 860, 1,060 |
| Faults on a thread | 1.2, 4.5, 0.8 | 550, 710, 530 |

A first trial that wrote only 60 MB showed no clear difference. The cost is 2 MiB per node.

## Resident memory of carts

The storage benchmark gave 136 bytes per cart, but a real node needed 142 to 148 for 500,000 carts over all
slots, against a target of 140. The entry takes 120 and the 16,384 small tables 15. The rest is 2.6 MB of
free blocks and the chunks that are resident before use. Three alternating runs, in bytes per cart:

| Attempt | Primary | Replicas | Cost |
|---|---|---|---|
| None | 141.7-143.0 | 145.8-148.0 | |
| No prefault below a heap of 128 MiB | 138.1-138.6 | 141.6-142.3 | The faults of the table above return |
| No huge pages below that size either | 135.5-136.3 | 139.3-140.2 | Faults on the event loop, and TLB misses |
| Compaction from 1 MiB of free blocks | 138.5-138.8 | 142.1-143.3 | A pass over all keys for each MiB or so |

The first and the last are in `experiments/small-heap-rss.patch`. None is applied: each saves 2 to 3 MB per node
and adds work while a hot shard grows, which was not timed. In one run each, 1 and 2 million carts took 140.5-141.9
and 139.6-140.5 bytes.

## Meeting both targets

Sampling the RSS every 50,000 keys showed that holds were worse than carts: 84.8 bytes at 500,000 keys. At
that count a MiB is 2.1 bytes per key, and the RSS moves in huge pages, so each gain below is a multiple of
about 4 bytes or invisible. Bytes per key on the largest node, with keys in all slots, one run each. Each row
adds one change.

| Change | 500,000 holds | 1M holds | 500,000 carts | 1M carts |
|---|---|---|---|---|
| None | 84.8 | 77.2 | 146.8 | 142.3 |
| A 4-byte header, a 48-bit deadline and 4-byte size classes: entries of 52 and 116 bytes | 80.7 | 73.1 | 143.7 | 138.3 |
| Freeing a bucket array moves the newest one of its size into the gap | 76.5 | 69.0 | 138.8 | 133.8 |
| Four table sizes per doubling, up to 32 cache lines | 72.5 | 69.2 | 138.8 | 133.8 |
| Prefault 512 KiB ahead on heaps up to 64 MiB, instead of 2 MiB | 72.4 | 67.0 | 134.4 | 134.2 |
| **Final: two table sizes per doubling again** (three runs) | 72.5 | 66.7 | 134.2 | 134.3 |

The highest final samples are 73.0 bytes at 525,000 holds and 137.5 at 1,450,000 carts. Free blocks fell from
2.6 to 0.3 MB. A node releases 1 to 2.4 MB of other memory a few seconds after a fill, which can lower a later
sample. Filling new nodes directly to 525,000 holds also gave 73.0.

Compacting buckets in a periodic pass was rejected on paper: emptied slabs stay resident, so the pass would have
to keep up with the fastest fill. Moving one array for each free needs no schedule, and covers staged tables and
large collections too.

### What it cost

With 4-byte alignment an address has two spare bits, so the line count of an entry is rounded up to 2, 3, 5 or
8. The prefetcher's share of the profile did not change.

The finer table sizes were the mistake. Nanoseconds per insert of a million keys into 16,384 slots, as the
minimum of 7 or 12 concurrent runs, because the medians of equal builds differed by up to 1.4 times:

| Build | Insert |
|---|---|
| Before | 229 (273 in the second series) |
| Smaller entries | 238 |
| And moved bucket arrays | 247 |
| And a rebuild that prefetches both arrays and keeps bucket state in locals | 208 |
| The same with three sizes per doubling | 240 |
| The same with four | 291 |

Three sizes looked free by that table, and were committed. But the on-sale rebuilds tables all the time, and
`benchmarks.paired` showed 3 to 6% more user CPU time in four series. A profile of both builds put 3% in the
rebuilds. The third size saved 0.8 allocated bytes per key at 500,000 keys, so it was removed.

The final build against the old one, in two series of ten pairs in opposite order: 0.98 and 1.02 times the CPU
time, and 0.99 and 1.06 times the user time. A paired profile has 2.5% more user samples, chiefly from the moved
arrays and from cache misses in the additional size classes. A cache of freed blocks in front of the slabs
(`experiments/free-block-cache.patch`) recovered 0.7%, too little for its interaction with compaction.

The short prefault lead was a second mistake. Five runs showed no clear cost, but twelve did: in half of them
the event loop probably reached a chunk before the prefault thread had finished it. So a heap that gains 256 KiB in
100 ms has its old lead again, and returns the surplus chunk after the first slower period. Twelve rotated runs,
each writing 600,000 new keys with 64-byte values to a real shard:

| Lead | Longest request, ms | Thousand writes/s |
|---|---|---|
| 2 MiB (an older base commit) | 6.3 (5.2-9.2) | 433 (358-545) |
| 512 KiB | 9.2 (5.2-25.1) | 463 (367-546) |
| **2 MiB during quick growth** | 5.4 (5.1-7.3) | 500 (399-665) |

The RSS figures above preceded this change. Three runs after it gave the same ones, with highest samples of 73.0
and 137.4. They hold once a fill has paused: during it, the additional chunk adds up to 4.2 bytes at 500,000 keys.

## Measurements of build 2df0a55

```
build/release/bin/slotkv-storage-bench --operations 1000000 [--keys 10000000] [--tags 136]
```

Build 2df0a55 on one virtual core of a 32-core AMD EPYC virtual machine, beside other benchmarks on
other cores. Batches have 64 operations. Times include hashing, effects, undo
records and page faults. Each figure is the median of at least three runs, with the worst in
parentheses. A hold has an 18-byte key, a 24-byte value and a deadline. A cart has a 14-byte key, four
5-byte fields with 16-byte values, and a deadline.

| Nanoseconds, unless stated | 1M keys, 136 slots | 1M keys, 16,384 slots | 10M keys, 136 slots |
|---|---|---|---|
| Resident bytes per hold | 67.1 | 67.3 | 63.8 |
| Resident bytes per cart | 132.0 | 132.1 | 128.1 |
| Get, uniform | 107 (108) | 129 (133) | 124 (146) |
| Get, Zipf | 83 (98) | 110 (125) | 124 (126) |
| Overwrite, uniform | 209 (213) | 240 (259) | 270 (272) |
| The same on a replica | 191 (196) | 226 (253) | 251 (266) |
| Insert | 486 (529) | 427 (488) | 308 (310) |
| Count keys | 38 (39) | 39 (39) | 34 (36) |
| Sample a key | 471 (495) | 632 (730) | 542 (634) |
| Scan 10 keys | 658 (686) | 873 (936) | 746 (758) |
| Create a cart | 803 (901) | 712 (920) | |
| Insert one hold and reclaim one | 1,068 (1,072) | 898 (923) | |
| Reclaim, when all expire at once | 237 (256) | 201 (207) | |
| Copier a 100-byte key | 72 (78) | 82 (87) | |
| Stage it | 562 (649) | 248 (498) | |

These operations block the node for a time proportional to their size:

| Operation | Cost |
|---|---|
| Committing an import that cannot be prepared | 130 to 250 ms for a million keys on each side |
| The first `DBSIZE` or `RANDOMKEY` after a mass expiry that has no forecast: after an outage or a clock step, or of keys that an import or migration has only just published | With an earlier build, 12 to 45 ms per million expired keys that background marking has not reached. It had reached 10 million within 0.5 s of a restart's end |
| `COPY` of a large collection; removing a range of a sorted set | Proportional to the elements |
| `KEYS`, or `RANDOMKEY MATCH` with few matches, unless the pattern has an index | A scan of the node, 23 to 57 ms per million keys |

## Details as of 0.4.0: layout

| Part | Design | Source |
|---|---|---|
| Slot table | One extendible hash table for each non-empty slot. A resize rebuilds one segment of at most 819 keys | `entry_table.h` |
| Bucket | One cache line: eight hash tags, eight 48-bit addresses and a deadline bound | `table_bucket.h` |
| Entry | One allocation: a 4-byte header, an optional 6-byte deadline, the key and a small value. Header and deadline take 16 bytes for a large value, a key over 8,191 bytes or a deadline beyond 48 bits | `entry.h` |
| Allocator | 64 KiB slabs with size classes 4 bytes apart up to 128 bytes. Huge pages after the first 4 MiB, prefaulted 0.5 to 8 MiB ahead | `slab_allocator.h` |
| Bucket arrays | Freeing one moves the newest of the same size into the gap, so outgrown sizes release their slabs | `dense_block_pool.h` |
| Blocks over 10 KiB | Whole pages, in up to eight size classes for each doubling | `page_allocator.h` |
| Slot summary | A 16-ary tree of key counts and deadline bounds, for sampling, scanning and reclaiming | `slot_summary_tree.h` |

| Type | Stored in the entry | Otherwise |
|---|---|---|
| String | Up to 8,000 bytes, or 512 after a partial write | A buffer that grows by 25% |
| Hash, set | Up to 1,024 packed bytes, with names and values up to 255 bytes | A hash table |
| Sorted set | The same | A hash table and a counted B+ tree |
| List | The same | An AVL tree of blocks, each with up to 128 items in 2 KiB. Removing a range takes logarithmic time |
| Stream | The same | The same tree. Its items are records |

A key has at most 65,535 bytes. A string, field name, field value, member or list item has at most
64 MiB. A large collection keeps its encoding when it shrinks.

A `SCAN` cursor is `fingerprint * 2^46 + slot * 2^32 + position`, which is below 2^53. A key's position
is the high 32 bits of its hash. The hash seed is derived from the cluster secret and the shard's ID,
so an iteration can continue on any member of the shard, also after a restart, and returns each key
that stays live exactly once. `HSCAN`, `SSCAN` and `ZSCAN` work alike. A pattern with a hash tag before
any wildcard visits only that slot.

A cursor with another seed's fingerprint, as after a migration or an upgrade, starts its slot or
collection again, so elements may repeat. The fingerprint has 21 bits for a collection, and 15 for
`SCAN`: start new iterations after changing the cluster secret. `SCAN` stops only at multiples of 2^16, and
keeps 8 of those bits and 8 of the slot's epoch, which each migration raises, below them.
