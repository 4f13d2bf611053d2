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
