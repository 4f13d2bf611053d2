# Page faults and code layout: no gain

## Problem

The main job's profile is flat, so we tried changes that affect all code at once. On a 32-vCPU Zen 3 VM with 512 KB of L2 cache, the largest single function on the servers'
cores is the kernel's `clear_page_erms`, with 8.8% of the samples. A server grows by 21 MB/s, half of it imports, and this VM's host backs a page at its first use. Populating one huge page took 5 to 8 ms.

We guessed that the [prefault threads](first-run-latency.md) therefore take a loop's core for milliseconds ten times a second, and that this is why transfers double p99. **That was wrong.**

## Options

The main job with the ordinary build on that idle VM. Cells are the three runs of 6 s, which alternated. The groups are on different VMs.

| | Server µs | Checkout p50, ms | p99, ms |
|---|---|---|---|
| **Prefault at nice 5** | 11.0, 10.3, 10.6 | 17.7, 11.3, 12.4 | 89, 28, 34 |
| At nice 19 | 10.7, 10.4, 10.5 | 12.5, 11.1, 10.6 | 43, 26, 38 |
| With `SCHED_IDLE` | 10.6, 10.8, 10.6 | 12.3, 13.6, 11.5 | 49, 38, 37 |
| On the generators' cores, as a bound | 10.0, 10.2, 10.4 | 10.0, 11.8, 13.3 | 27, 34, 52 |
| Keys on small pages, without prefaults | 10.2, 10.3, 10.7 | 10.8, 11.5, 12.0 | 29, 33, 36 |
| | | | |
| **The heap on small pages** | 10.8, 10.6, 10.7 | 17.4, 11.5, 12.5 | 80, 32, 40 |
| `MALLOC_CONF=thp:always,metadata_thp:always` | 10.5, 10.2, 10.5 | 18.7, 10.2, 12.4 | 133, 23, 30 |

The first run on a VM is always the slowest. Huge pages for the heap save 3%, as [before](tick-cost.md#huge-pages-for-the-heap). They stay off, because they add 45 to 90 MB to each server that no memory budget counts.

LLVM's BOLT, on top of the profile-guided build, removed 35% of the taken branches by its own count, and moved the hot code to a huge page. In four simultaneous pairs of 20 shards on a shared Intel VM,
servers took 5.2 to 6.2 µs with it and 5.3 to 5.7 without, and proxies 3.0 to 3.7 against 3.2 to 3.4. Not adopted.

## Fewer servers or longer ticks

On the VM of the second group:

| | Server µs | Checkout p50, ms | p99, ms | Import rate |
|---|---|---|---|---|
| 15 servers | 9.8, 10.0, 9.8 | 11.4, 11.1, 10.0 | 40, 40, 27 | 99% |
| 12 servers | 8.5, 8.6, 8.6 | 12.7, 12.9, 15.7 | 50, 69, 80 | 81-86% |
| Ticks of 3 ms | 9.1, 9.3, 9.2 | 12.2, 12.3, 12.2 | 38, 36, 36 | 100% |
| Data on tmpfs | 10.3, 10.3, 9.7 | 6.4, 6.2, 4.7 | 19, 24, 16 | 100% |
| No generator on the core of the disk's interrupt | 10.5, 10.6, 10.6 | 12.2, 10.1, 10.2 | 35, 27, 25 | 100% |
