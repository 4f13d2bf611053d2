# Streams

## Problem

A checkout could not append its order in the transaction that sells the seat, no job queue ran, and a stream stopped an import.
A new type needs effects, undo, incremental copying under concurrent writes, compaction and sliced freeing. Each of those has had
bugs for the existing types, and a stream has five kinds of state: entries, counters, groups, consumers and pending entries.

The targets were Valkey's memory per entry, twice its `XADD` and `XREADGROUP` with `XACK` per CPU-second, and no stall over 25 ms at 10 million entries.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A radix tree of nodes, as in Valkey, with an effect for each command | About ten effects, each with its own undo and its own rule for a half-copied value |
| A sorted set or hash whose names are IDs | About 40 bytes of table and tree for each entry, and trimming takes linear time |
| A list with Valkey's nodes as its items | Each `XADD` rewrites or patches an item, and `XLEN` and ranks need their own counters |
| **One list of ordered records** | Chosen |

The list's tree already removes a range in logarithmic time, counts by index, and is copied by prefix. It lacked only a search by
predicate and one effect, which overwrites the end of an item. The copier needed one line for it. The header is the first record, so an
empty stream is not an empty list. Entries come last, so `XADD` appends. The search starts at the leftmost leaf, where group state is.

- **`XADD` logs one effect.** The last ID is the greater of the header's and the last entry's, and the count of added entries is the length plus the header's count of removed ones.
- **An entry has 3 bytes besides its ID and values**: a 2-byte offset and its kind. Absolute IDs would take 7 or 8 bytes, and lose to Valkey on one-field entries. So the header has a base time, and integer values are binary.
- **Field names** are in a dictionary of the stream, not in every hundredth entry, so that ranks remain indexes. Names become a schema only when they repeat, since unique names would fill the 64 slots. Slots are not reclaimed while the stream has entries, which would need a reference count and so a second effect for each `XADD`.
- **A second record for each pending entry** indexes it by consumer. Without it, a restarting worker's `XREADGROUP ... 0` would scan the whole group's list. A batch that is read or acknowledged in order takes two effects, whatever its size.
- **An empty `XREADGROUP` is a write**, because it stores the seen time. A cleanup job deletes consumers by that time, so it must survive a failover.
- **Imports use `XRESTORE`.** `XADD`, `XCLAIM` and `XGROUP` cannot recreate a consumer's times, and a backup is restored by an import. One element type for all parts also left the importer's handlers unchanged.

## Results

CPU µs of three nodes, as the median of three runs on a loaded machine. `journal/survey-results.md` has the ranges and more cases.

| | slotkv | Valkey 9.1 with `WAIT 1` |
|---|---|---|
| `XADD` | 2.2 | 10, and 5.2 in its best run |
| `XREADGROUP` and `XACK` of 1 | 9.9 | 34 |
| The same of 100, for each entry | 1.7 | 21 |
| Bytes for an order, and for one digit | 32, 8.3 | 37, 11 |

The longest `PING` during a trim, deletion, checkpoint or migration of 10 million entries was 12 ms, beside 6 ms on the idle node.
The on-sale took 1.007 times the CPU time of the preceding commit (0.973 to 1.029 in 12 pairs). Both builds shared four cores, so that cannot resolve 1%.

## What went wrong

- The comparison with Valkey 9.1.0 failed on `lag` for a group that precedes all entries. Valkey has fixed that by 9.1.5, whose rule slotkv follows.
- Stream events were recorded nowhere, because their class bit lies above the mask of classes that had events. The comparison of events found it.
- The first `XREADGROUP` counted its streams before it read them, which is wrong if a key repeats.

## Valkey's own tests

Of the tests in `unit/type/stream` and `unit/type/stream-cgroups` of 9.1.5 that run against an external server without `DEBUG` or replication, 132 of 136 pass on a node,
after removing assertions on the `total_blocking_keys` fields of `INFO`. The other four depend on node boundaries or `stream-node-max-*`. Through a proxy, one more fails on `INFO errorstats`.

## Details as of 0.4.0: streams

A stream is a list of *records* in ascending order (`stream_records.h`), and changes only through list effects. It therefore has the
undo, incremental copying and compaction of a list. Lookups, counts, trimming and `XGROUP DESTROY` take logarithmic time.

A record starts with its kind, and all but the last kind continue with a key that orders them and a state that changes in place. In a key,
numbers are varints and IDs are big-endian. A state consists of little-endian 64-bit integers, two for an ID.

| Kind | Record | Key | State |
|---|---|---|---|
| 0 | Header | | A lower bound of the last ID, the greatest deleted ID, the count of removed entries, the base time, the next group or consumer number |
| 1 | Schema | Index, field names | |
| 2 | Group | Name | Number, last delivered ID, entries read |
| 3 | Consumer | Group number, name | Number, seen time, active time |
| 4 | Consumer name | Group number, consumer number, name | |
| 5 | Pending entry | Group number, ID | Consumer number, delivery time, delivery count |
| 6 | Ownership | Group number, consumer number, ID | |
| 8, or 9 + a schema's index | Entry | | |

An entry has its milliseconds less the base time and its sequence number as varints, then for kind 8 its field names with their total size, and
then its values. Field names are a count, and each name with its size. A value starts with a varint `n`. If `n` is even, `n / 2` bytes follow.
If it is 1, an 8-byte integer follows. Otherwise the value is the integer with the zigzag code `n / 2 - 1`.

`XADD` logs only the entry, since the last ID and the count of added entries are derived. Field names of up to 4 KiB become a schema when they
repeat within 16 entries. A stream has at most 64 schemas, and discards them only after it has been empty. Further names are stored in each entry.
