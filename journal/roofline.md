# Roofline of the on-sale

## Kernel

`slotkv-null-shard-bench DIRECTORY RATE CONNECTIONS_PER_NODE DURABILITY` runs three threads that
receive, replicate, log and answer 80-byte messages in 1 ms batches, and do nothing else. CPU µs per
operation, median (range) of three runs on a shared AMD EPYC VM:

| Operations/s | Connections per node | replicated | fsync |
|---|---|---|---|
| 100,000 | 3 | 3.7 (3.3-3.7) | 5.0 (4.7-5.1) |
| 600,000 | 3 | 0.70 (0.66-0.73) | 0.96 (0.92-0.96) |
| 60,000 | 256 | 13.7 (12.5-13.9) | 15.7 (14.9-17.1) |

So one batch on three nodes, with 13 sends and their wake-ups, costs about 360 µs whatever it holds.
Three syncs add about 140 µs. A pooled request adds about 8 µs. On loopback the sender also pays for the
receiver's TCP processing and wake-up. At 12,000 pooled operations/s, over half of the primary's time was
in `send`, and a fifth in waking the receiver.

## Memory

An operation touches about 1.5 keys, and a third of those are written on three nodes, so there are about
2.5 lookups. Each loads about 7 cache lines. At the 17 ns per load that this machine reaches with 16
overlapped misses, that is 0.3 µs; one at a time, at 338 ns, it would be 6 µs. These counts are
estimates from the workload's mix.

## Distance

At 600,000 multiplexed operations/s the sum is 1.0 µs without syncs and 1.3 µs with them, before any
parsing, hashing or command logic. With syncs slotkv took 2.7 µs: 1.2 in the kernel and 1.5 in user code.
At 60,000 pooled operations/s without syncs it took 22 µs against 14.

The user profile is flat apart from the prefetch stages. Rehashing growing tables has 2 to 3%, and
zeroing new memory up to 5%. The primary limits the peak rate, and spends about four fifths of its time
in user code there. Checkpoints did not occur in these short runs, and their cost was not measured.

## Where the rest goes

Shares of all three nodes' samples at default durability:

| Part | Multiplexed, 600,000/s | Pooled, 20,000/s |
|---|---|---|
| User code of the loop | 51% | 15% |
| `send`, about half of it waking the receiver | 18% | 50% |
| Log thread | 12% | 19% |
| `recv` and `epoll` | 7% | 12% |
| Zeroing new memory | 8% | 1% |

The pooled load makes 23,600 sends, 23,500 receives, 10,100 polls and 2,500 syncs a second. 21,400 requests
arrive, so few of the sends and receives are peer messages, and only
[the slower replica's](second-replica.md#hedging-by-timeout) could be saved.

Attributing user time to single instructions found these. CPU time after over before, median (range) of
simultaneous pairs. The changes in one row were not measured separately.

| Change | On-sale, 400,000/s | Pipelined `SET` of a million keys |
|---|---|---|
| No clock read after small writes; no `rep stos` to clear each `Unit` and decoded effect; prefetched group deadline bounds | 0.975 (0.955-1.020) | 0.99 (0.93-1.02); user time 0.94 |
| Prefetched slab headers; no prefetch of a null free list | 1.007 (0.988-1.027) | 0.97 (0.90-0.99) |

The largest remaining user costs are the prefetch stages (about 10%) and rehashing growing tables (about
6%). Doubling a table instead of growing it by half would reduce the second, but was not tried, because
memory per hold is at its target.

All changes from ac7e95e to 9662713, those of the log's write path included, at default durability:

| Load | CPU time, after over before |
|---|---|
| Multiplexed, 400,000/s, four sets | 0.92, 0.90, 0.94, 0.90 |
| Pooled, 20,000/s | 0.94 (0.89-1.01) |
| Pipelined `SET` | 0.80 (0.74-0.85) |

In the first multiplexed set, at a load average near 100, the new build's median checkout took 61 ms against
3.5 ms. The other three had equal medians. We suspect the shared disk.
