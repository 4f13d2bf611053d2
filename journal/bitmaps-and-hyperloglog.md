# Bitmaps and HyperLogLog

Seat maps and visitor counts could be imported, since they are strings, but not read. Both were added as
commands over the string type. A separate type would have needed its own effects, RDB conversion and
`GET`. Timings are CPU µs of three nodes from the survey, on a loaded machine whose cores were shared.
Figures from before a change are single runs.

## Equal bytes

Valkey's sparse encoding is not canonical: after an update it joins adjacent runs for five steps, and it
turns dense when a split would pass 3,000 bytes. Decoding and re-encoding would have been shorter, but
its bytes could differ from the source's after an AOF replay, and tests could compare only estimates. The
editor follows the same rules instead, and the differential tests compare `GET`. It keeps a cursor, so
`PFMERGE` of sparse values is linear: 90 µs against 7,310 in Valkey, which rescans for each register.

## Where a one-bit write cost the whole value

| Case | Before | Options | Chosen |
|---|---|---|---|
| An unsent reply refers to the string | The first write copied all of it | Copy at `GET`, which slows every large read. Store strings in pages, which every reader would have to handle. Copy pages on write | 4 KiB pages on write, shared by all replies. A reply is sent in parts |
| A new register of a sparse value | With range writes, every later byte moves: up to 3,000 | Start dense: 12 KiB for a key with ten elements, and other bytes than Valkey's. A splice effect | The splice: at most 20 bytes with a one-byte key. Range writes remain for format version 1 |
| `BITOP` | The whole result: 4,921 µs for 1 MB, against 416 in Redis | Log the command, but a stream's receiver may lack the operands. Log the difference | The difference: 142 µs against 289 when one byte changes |

`BITOP` that changes every byte still logs the whole value: 5,378 µs against 240.

## PFCOUNT

Valkey's `PFCOUNT` writes its result into the value, which a replica or a read-only transaction cannot.
Updating it in `PFADD` would put a pass over 16,384 registers on the write path. Recomputing it for each read
takes about 5 µs. So a large string has one node-local integer that any change clears, rollbacks included:
0.56 µs against Redis's 0.53.

`PFCOUNT` of two dense keys first took 19 µs against 8. By itself, AVX2 cut a merge from 2.2 to 0.8 µs. Counting
each rank with vector comparisons instead of eight scalar histograms took 3.2 instead of 9.6 µs at 640 elements,
but only 4.8 instead of 5.2 at a million, where I had expected 2. Together: 9.2 µs against 9.8.

## What the tests found

- AOFs of random commands restored strings that were shorter than the source's. Valkey 9.1 and Redis 8.8
  extend a string for a `BITFIELD` whose writes all fail, and do not propagate it. Later Valkey sources do.
  The import workload omits `OVERFLOW FAIL`.
- The simulator's first `BITFIELD_RO` template read 64 bits, and 20 of 108 seeds failed. The template was
  wrong: Lua rounds integers beyond 53 bits.

## Details as of 0.4.0: bitmaps and HyperLogLogs

Both are strings, with the same bytes as in Valkey and Redis. A write logs the bytes that it changes, and
keeps their old contents for undo. A string of up to 512 bytes is kept whole.

| Write | Logs, besides the key and offset |
|---|---|
| `SETBIT`, `BITFIELD` | 1 to 9 bytes for each changed field |
| `PFADD`, dense | 2 bytes for each changed register |
| `PFADD`, sparse | The bytes from the first changed run to the last: about 3 for one register |
| `PFMERGE`; `PFADD` of over 128 elements; `BITOP` over a destination of the result's size, from 1 KiB | The changed ranges, or the whole value if that is cheaper |

An unsent reply may refer to a large string. A write then first copies the 4 KiB pages that it overwrites,
once for all such replies (`string_snapshots.h`). A copier forwards the write and copies nothing.

A HyperLogLog has 16,384 registers and a standard error of 0.81%. Its 16-byte header holds `HYLL`, the
encoding, three unused bytes, and a little-endian cardinality whose highest bit marks it as stale.

| Encoding | Registers |
|---|---|
| 0, dense | 6 bits each, from the least significant bit: 12,288 bytes |
| 1, sparse | Runs: `00llllll` and `01llllll llllllll` are `l` + 1 zeros, and `1vvvvvll` is `l` + 1 registers of value `v` + 1. It becomes dense beyond 3,000 bytes or a value of 32 |

`PFCOUNT` uses a cardinality that is not stale, but never stores one. Instead, each node caches its result
beside a value that is not stored in the entry, until the value changes.
