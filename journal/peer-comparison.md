# A fair comparison with Valkey and Redis

## Problem

slotkv acknowledges a write only once two nodes hold it. The peers need extra commands for that, and
a careless client makes them look slow.

## Decisions

- **One wait in flight for each connection.** A waiting client is not read, so with a `WAIT` after
  every pipelined batch, the batches would take one replication round trip each. The generator
  collects the next batch until the wait ends.
- **A script for the checkout.** `MULTI` alone has no condition and sells seats twice. `WATCH` takes
  another round trip and is unsafe on a shared connection.
- **`WAIT` before `WAITAOF` with few connections.** A test with one connection at 3,000 operations/s
  completed no checkout on either peer: each `WAITAOF` took about a second. The likely cause is that
  a replica answers the request for its offsets before it syncs, and next reports them from its
  one-second timer. A preceding `WAIT` makes the second request arrive after the sync.

Redis 8.8 with `appendfsync always`, single runs on a busy machine:

| Load | `WAITAOF` | `WAIT`, then `WAITAOF` |
|---|---|---|
| 1 connection, 3,000 operations/s: checkout p99 | 1,996 ms | 16 ms |
| 3 connections, closed loop: operations/s, two trials | 96,000; 61,000 | 57,000; 59,000 |
| The same: operations per CPU-second | 82,000; 63,000 | 76,000; 55,000 |
| Pooled, closed loop: operations/s | 38,000 | 28,000 |

Pooled clients therefore send `WAITAOF` alone. Multiplexed clients send both, because one stall of a
second fails the latency limit. That costs the peers about 10% in the closed loop. To measure without
it, pass `--generator-flags=--wait=aof`. The choice should be repeated on an idle machine.

## What failed

The search for the highest rate within 5.25 ms found nothing while the machine's load average was
80, even at `nice -n -19`: slotkv's p99 was 9 to 12 ms at every rate from 19,000 to 265,000
operations/s, and that of Redis without a disk was 9 to 19 ms from 5,600 to 78,000.

## Four clusters on one disk

The first full comparison ran four clusters at once, on separate cores and one disk, with
`--duration 1`. Median (range) of three alternating runs; `baseline` is the Git tag:

| Profile | System | Thousand operations per server CPU-second | At thousand operations/s | Closed loop: per CPU-second | Closed loop: per second |
|---|---|---|---|---|---|
| multiplexed | slotkv-replicated | 444 (287-481) | 730 (328-955) | 324 (324-334) | 844 (716-923) |
| multiplexed | baseline-replicated | 285 (215-310) | 699 (516-777) | 279 (276-296) | 818 (807-859) |
| multiplexed | redis-replicated | 104 (94-124) | 235 (210-278) | 126 (115-126) | 318 (292-325) |
| multiplexed | valkey-replicated | 92 (90-100) | 202 (202-204) | 140 (125-145) | 365 (305-369) |
| multiplexed | slotkv-fsync | 229 (148-305) | 337 (163-511) | 236 (235-250) | 590 (512-606) |
| multiplexed | baseline-fsync | 146 (135-196) | 322 (294-498) | 205 (204-223) | 584 (575-641) |
| multiplexed | redis-fsync | 24 (14-25) | 26 (16-29) | 90 (86-94) | 152 (141-164) |
| multiplexed | valkey-fsync | 0 (0-0) | 0 (0-0) | 90 (88-92) | 133 (125-139) |
| pooled | slotkv-replicated | 54 (52-57) | 87 (79-101) | 75 (71-76) | 172 (158-183) |
| pooled | baseline-replicated | 32 (31-37) | 84 (80-90) | 67 (59-78) | 179 (144-201) |
| pooled | redis-replicated | 28 (22-28) | 63 (46-64) | 40 (39-42) | 92 (88-96) |
| pooled | valkey-replicated | 26 (22-29) | 51 (44-60) | 40 (40-40) | 90 (87-93) |
| pooled | slotkv-fsync | 45 (42-46) | 81 (72-83) | 62 (60-64) | 144 (138-146) |
| pooled | baseline-fsync | 28 (28-31) | 71 (67-78) | 57 (54-58) | 141 (133-154) |
| pooled | redis-fsync | 13 (12-18) | 16 (13-21) | 34 (32-36) | 71 (65-72) |
| pooled | valkey-fsync | 11 (10-17) | 11 (10-21) | 32 (31-34) | 64 (59-66) |

The multiplexed ranges were wide, because one stall of about 15 ms fails a 1 s step. With one cluster at
a time on an idle VM and 2 s steps, the median rate of multiplexed `slotkv-fsync` was 2.3 times as high,
while those of the peers without a disk moved by about 5% or less. The VM, the step and the disk load
changed together, so their shares are unknown. [performance.md](../docs/performance.md) has those
figures. `baseline` and the peers with `appendfsync always` were not measured again.
