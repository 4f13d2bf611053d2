# The cost of a tick

## Problem

[shared-event-loop.md](shared-event-loop.md) inferred that each node costs 50 µs per tick whatever its load, and blamed cache misses
in its many idle phases. A call graph of 20 shards in one server, through proxies, does not confirm the idle phases:

| Share of the server's samples | |
|---|---|
| Parsing and running requests | 34% |
| Applying and confirming effects, on all three nodes | 12% |
| Peer input, including the replicas' part of the previous row | 11% |
| System calls | 16% |
| Input and replies of circuits | 9% |
| The other phases of a batch: timers, control plane, transfers, Raft's output | 11% |
| Clock reads, spread over the rows above | 3% |

Dirty flags could save only a part of those 11%, so we built none. We now think that the "fixed" cost is mostly the first run of each code
path and the first use of each connection in a tick: a node has about eight operations there, of several kinds.

## Method

All figures are from a loaded Intel VM with up to 17% steal time, data on tmpfs and 20,000 keys per shard. Successive runs of one
program differ by 15%, so we used two other methods:

- *Slices.* One process changes its variant every 14 ms, and records its loop's CPU time per request. Each variant had about 100
  slices, and the noise is about 1%.
- *Pairs.* Two clusters run at once on the same three cores, with 6 or 7 shards each. The figure is the CPU time of the server processes.

## Profile-guided optimization

`make build` compiles the server and the proxy with counters, runs `scripts/train_programs.py`, and compiles them again with the profile and
link-time optimization. Pairs, in µs per operation:

| | Ordinary build | **Optimized** | |
|---|---|---|---|
| Servers, through proxies | 10.26, 10.41 | 8.50, 8.72 | -17% |
| The same with the customer's transfers | 11.87 | 9.87 | -17% |
| Servers, direct clients | 12.45, 12.43 | 11.05, 10.74 | -12% |
| Proxies | 7.37, 7.25, 7.48 | 6.85, 6.90, 7.08 | -6% |

The two phases took 66 CPU-minutes on the overloaded machine. We did not time link-time optimization alone again, so the profile's own share is unknown.

- **ccache broke the first build.** It made the source paths relative in the first phase but not in the second, and a profile identifies
  functions by path. These builds now run without it.
- The server ends with `_Exit`, so the first training wrote no profile.
- `-fprofile-partial-training` keeps the commands that the on-sale lacks optimized for speed. We did not time it separately.
- The tests link the ordinary build, because each test program would repeat the link-time compilation. `make build` copies the two optimized
  programs over the ordinary ones, so a following `make test` runs its integration tests on them.

## Prefetching

Slices, 14 shards through proxies and 6 shards with direct clients:

| Prefetched | Proxies | Direct |
|---|---|---|
| **The connections of all circuits in a link's input** | -2.8% | |
| Also their buffers | -2.2% | |
| A direct connection and its buffers | | -0.6% |
| `ShardReplica` (30 KB) at the first input after a batch | +1.1% | +0.5% with the next row |
| `RaftNode` (6 KB) at the same moment | +0.7% | |
| Both at the start of each batch | +1.7% | +0.7% |
| A command's statistics while parsing | +0.6% | -1.5% |
| The connections of a batch before its replies are released | +0.9% | -1.7% |
| All of them | +0.6% | -1.2% |

We had expected most from the node's state (`experiments/prefetch-node-state.patch`), and were wrong. Only the first row is adopted.

## Huge pages for the heap

A chain of loads over 16,384 pages takes 67 ns for each with small pages and 9 ns with huge ones, so this VM's TLB misses are real. Pairs through proxies:

| `MALLOC_CONF` | CPU time | Resident memory of each server |
|---|---|---|
| `thp:always,metadata_thp:always` | -4%, -7% | +45 MB |
| `thp:always,narenas:2` | +2%, -2%, -5% | +12 MB |

Not adopted: the first use of a huge page can stall the loop for 7 ms ([first-run-latency.md](first-run-latency.md)), and the memory tests have not run with it.

## Applying after the log write has started

`experiments/deferred-apply.patch`, in two pairs with direct clients: p50 2.21 and 2.17 ms against 2.30 and 2.30, and p99 4.99 and 4.80 against
5.12 and 4.99. But CPU time rose by 1.7 and 2.3%, and by 1.2% in slices. CPU time limits the large cluster, and the commit position would no longer
always cover what the log records as committed, so it is not adopted.

## io_uring against epoll

`experiments/multishot-client-sockets.patch` batches the sends, and receives with multishot requests into provided buffers. Pairs with direct clients:

| | µs per operation | p50, ms |
|---|---|---|
| **epoll** | 13.18, 12.11, 11.65, 12.44 | 2.56, 2.46, 2.21, 2.53 |
| io_uring | 13.19, 12.09, 11.67, 12.52 | 2.50, 2.40, 2.27, 2.50 |

Batched sends alone saved 1.8% of the loop's time in slices. The time is in TCP and in waking the receiver, which both paths share.

The first versions seemed to save 30 to 55%, at a median of 10 to 23 ms. They waited in epoll for the ring or its eventfd, missed ticks, and so ran
far larger batches. The patch now collects the completions at every poll of the clients.

## The tick against self-clocked batches

Pairs, with `--batch-interval-us 0` for self-clocked batches:

| | Direct: µs per operation | p50; p99, ms | Proxies: µs per operation | p50; p99, ms |
|---|---|---|---|---|
| **Tick** | 11.2, 11.5 | 2.6, 2.7; 6.1, 6.3 | 9.3 | 5.6; 13 |
| Self-clocked | 23.6, 22.2 | 1.0, 1.3; 3.7, 4.6 | 17.4 | 3.2; 11 |

The tick halves the CPU time for 1.5 to 2.4 ms of the median. With 16 shards on three cores, where the loops are busy anyway, the gap is 9.0 against 10.7 µs.

## Remaining gaps

The optimized build with direct clients and no transfers, on six cores with 100,000 keys per shard:

| | µs per operation | p50, ms | p99, ms |
|---|---|---|---|
| 12 shards, one run | 13.4 | 2.5 | 5.6 |
| The same at a fifth of the load, one run | 43.1, or 64% of the CPU time | 2.3 | 4.5 |
| One shard at 1 million operations/s, two runs | 2.05, 2.06 | 5.8, 5.9 | 20, 24 |
| The same with the ordinary build | 1.55, 2.15 | 6.0, 6.1 | 25, 27 |

At a fifth of the load the servers wake as often as at the full load, 14,000 to 15,000 times a second. The hot shard sustains its rate but misses the
latency limit, and its runs show no gain in CPU time from the profile.

## Not tried

Reading the replicas' clients after the primaries have run, one clock read for all messages of a `recv`, and a cache for `PeerRouter::use_route` (0.6% of the samples).
