# Longer ticks for servers with many nodes

## Problem

In the main job a server has 20 nodes. Its work for a tick of 2 ms ends after 1.3 to 1.6 ms, and its log write takes 1.6 to 2.0 ms ([commit-path.md](commit-path.md)). So ticks overran, and most of their
cost does not depend on the requests in them.

## Options

The ordinary build of bda99033 on an idle 32-vCPU Zen 3 VM, with `--batch-interval-us`. Cells are three alternating runs of 6 s. The host withheld 12 to 26 s of CPU time in the first round, and under 2 s in the others.

| Tick | Server µs | Proxy µs | Checkout p50, ms | p99, ms |
|---|---|---|---|---|
| 2 ms | 10.8, 10.9, 10.2 | 3.5, 3.4, 3.0 | 16.1, 12.2, 10.5 | 84, 44, 35 |
| **3 ms** | 10.1, 8.6, 8.7 | 3.2, 2.8, 2.9 | 13.8, 9.1, 9.5 | 40, 22, 24 |
| 4 ms | 9.8, 8.8, 8.2 | 3.2, 3.1, 2.8 | 24.3, 12.2, 11.1 | 121, 29, 26 |

At a tenth of the rate, 3 ms gave 62, 57 and 55 µs and a p50 of 5.8 to 6.8 ms. Other VMs had given 67 to 72 µs and 5.6 to 8.2 ms with 2 ms. With each checkout across shards, 3 and 4 ms served the same
1.29 to 1.46 million operations/s. Before the changes to the commit's path, 3 ms had [saved as much CPU time but no latency](page-faults-and-code-layout.md#fewer-servers-or-longer-ticks).

## Decision

A server with 16 or more nodes triples `batch-interval-us`. By default it has that many only if its host has no core for another server. The rule uses the node count, because servers that
[chose by their write times](disk-tail.md#slow-syncs-a-longer-tick-rejected) seemed to lose their alignment.

## Costs and limits

- Where the loops keep up, a request waits 0.5 ms longer for its tick on average. On a faster Intel VM, 2.5 ms was 0.3 ms worse than 2 ms at the median.
- Only 20 nodes were measured, so 16 is a guess. Servers on both sides of it share every second or third tick, which was not timed.
- A p99 of 5.25 ms is out of reach with this tick. It was with 2 ms too, even at a tenth of the rate.
