# Figures of earlier builds

The manual published these until the final build of 0.4.0 was measured. The sections from "One hot shard" on were not repeated on it with their method.

## Many lightly loaded shards

`python3 -m benchmarks.density` runs shards on three simulated hosts, at 12,500 operations/s each and default settings. All servers share
one disk of an idle 32-vCPU AMD EPYC VM. Counts are per operation, and include agents and kernel threads. Cells are the median (range) of
three runs of 6 s, of build 0b266de from `make build`. Rows with an asterisk are of build b144880, without profile-guided optimization, on another
such VM. The last two columns are the latency of checkouts, whose limit is 5.25 ms.

| Shards | Clients | Transfers | CPU µs | Proxy µs | Disk bytes | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| 12 | 10 multiplexed | `customer` | 24.1 (21.3-27.5) | | 599 | 2.7 | 4.0 (4.0-7.9) |
| | \* | `repeat` | 27.9 (26.4-28.2) | | 1,680 | 2.9 | 5.4 (4.9-6.0) |
| | \* | None | 24.3 (22.8-24.7) | | 307 | 2.7 | 4.1 (4.0-4.3) |
| | The same on Valkey 9.1, `WAIT 1` \* | None | 55.0 (55.0-55.4) | | 0 | 1.1 | 4.6 (4.2-4.7) |
| | 10 pooled \* | `customer` | 31.9 (30.7-32.7) | | 587 | 2.7 | 6.7 (6.0-8.8) |
| | 10 multiplexed, a fifth of the rate \* | `customer` | 77 (74-86) | | 2,060 | 2.6 | 4.0 (4.0-4.1) |
| | 2 proxies | `customer` | 12.8 (12.5-15.1) | 5.0 | 570 | 3.0 | 5.1 (4.5-6.5) |
| | The same, each checkout across shards with one hot counter | `customer` | 16.3 (15.0-17.1) | 6.2 | 624 | 5.5 | 12.7 (12.0-14.7) |
| 36 | 14 multiplexed \* | `customer` | 27.8 (27.8-27.8) | | 522 | 4.7 | 11.1 (10.6-12.0) |
| 120 | 7 proxies | `customer` | 9.6 (9.3-9.8) | 3.6 | 335 | 186 | 463 (164-516) |
| | The same with the data on tmpfs | `customer` | 9.6 (8.8-9.8) | 3.4 | 0 | 5.4 | 23 (17-113) |

```sh
python3 -m benchmarks.density --duration 6 --server-cores 0-8 --generator-cores 10-19 --transfers customer
python3 -m benchmarks.density --duration 6 --server-cores 0-8 --generator-cores 10-11 --transfers customer \
    --shard-keys 100000 --profiles multiplexed --links proxy --generators 2 --proxy-cores 12-13 \
    --generator-flags='--connections=4 --cross-shard --hot-keys 1'  # Or only --connections=4
python3 -m benchmarks.density --duration 6 --server-cores 0-17 --generator-cores 18-31 --transfers customer \
    --shards 36 --shard-keys 100000 --profiles multiplexed
python3 -m benchmarks.density --duration 6 --server-cores 0-17 --generator-cores 18-24 --transfers customer \
    --shards 120 --shard-keys 50000 --profiles multiplexed --links proxy --generators 7 --proxy-cores 25-31 \
    --generator-flags=--connections=4
```

Each client is a generator thread. Twelve shards have 500,000 keys each, or 100,000 through proxies and at a fifth of the rate. The
[`customer` load](../docs/reference/benchmark.md) imports at the customer's rate, which every run reached, and `repeat` 1.6 times as fast. These runs are too short to
contain a checkpoint, and up to half of their disk bytes are the zeros that fill new log segments.

Only twelve shards meet the limit. At 120 shards, servers and proxies use three quarters of their cores on average and saturate in each burst, and
18 logs wait for one disk. With every checkout across shards, the same cores serve only 790,000 (600,000-880,000) of the 1.5 million operations/s.
[tick-cost.md](tick-cost.md) has the profile, and [shared-event-loop.md](shared-event-loop.md) the effect of `--servers`.
[closed-loops.md](closed-loops.md) has the figures for clients that wait for their replies, and
[proxy.md](../docs/guide/proxy.md) more about proxies.

## One hot shard

An otherwise idle 32-vCPU AMD EPYC VM, loopback, Valkey 9.1 and Redis 8.8. One shard runs at a time, with
each node pinned to one core and all three on one disk. The remaining cells on this page are the median (range) of three
runs of build 2df0a55 unless stated. The order of the systems rotates. No run had a violation.
[release-measurement.md](release-measurement.md) describes the noise on the VMs' hosts.

```sh
make bench BENCH_FLAGS="--runs 6 --variant baseline=../baseline/build/release/bin"
```

`baseline` is a build of that Git tag. The first six rows have six runs. At 400,000 operations/s, build 3340487 takes
5% (4-6) more CPU time than 0.1.1. At 430,000, a pipelined sweep over 5 million carts raises its checkout p99 from 3.3 to
6.0 ms (5.1-6.0): `python3 -m benchmarks.fairness`.

| Profile | System | Thousand operations per server CPU-second | At thousand operations/s | Closed loop: per CPU-second | Closed loop: per second |
|---|---|---|---|---|---|
| multiplexed | slotkv-fsync | 375 (339-432) | 615 (535-705) | 265 (227-269) | 601 (541-677) |
| multiplexed | slotkv-replicated | 547 (485-654) | 918 (838-1,103) | 422 (364-489) | 1,148 (917-1,348) |
| multiplexed | baseline-fsync | 221 (155-335) | 543 (366-897) | 238 (231-277) | 674 (650-790) |
| multiplexed | baseline-replicated | 308 (193-345) | 663 (384-864) | 322 (282-404) | 947 (803-1,195) |
| multiplexed | valkey-replicated | 95 (63-153) | 205 (124-338) | 137 (115-186) | 339 (269-466) |
| multiplexed | redis-replicated | 94 (87-97) | 195 (179-214) | 139 (125-160) | 350 (324-408) |
| multiplexed | valkey-fsync | 0 (0-0) | 0 (0-0) | 103 (99-107) | 154 (145-159) |
| multiplexed | redis-fsync | 46 (38-48) | 65 (49-65) | 116 (103-121) | 203 (188-208) |
| pooled | slotkv-fsync | 59 (55-67) | 94 (94-124) | 81 (70-93) | 177 (165-204) |
| pooled | slotkv-replicated | 65 (64-79) | 107 (106-140) | 80 (71-94) | 174 (149-212) |
| pooled | baseline-fsync | 34 (27-38) | 90 (69-99) | 68 (68-71) | 180 (178-180) |
| pooled | baseline-replicated | 39 (36-46) | 97 (89-116) | 74 (66-82) | 192 (159-211) |
| pooled | valkey-replicated | 29 (26-29) | 60 (54-60) | 48 (46-48) | 106 (104-108) |
| pooled | redis-replicated | 25 (25-30) | 53 (53-63) | 48 (40-48) | 115 (83-115) |
| pooled | valkey-fsync | 20 (16-20) | 25 (19-28) | 42 (40-45) | 86 (85-94) |
| pooled | redis-fsync | 21 (19-21) | 28 (23-30) | 34 (33-39) | 69 (67-82) |

slotkv's median at the latency limit, with its worst run in parentheses, over the medians of `baseline`
and of the best peer, `valkey-replicated`, which writes nothing to disk:

| Profile | Durability | Per CPU-second, over the peer | Rate, over the peer | Per CPU-second, over `baseline` | Rate, over `baseline` |
|---|---|---|---|---|---|
| multiplexed | fsync (default) | 3.9 (3.5) | 3.0 (2.6) | 1.7 (1.5) | 1.1 (1.0) |
| multiplexed | replicated | 5.7 (5.1) | 4.5 (4.1) | 1.8 (1.6) | 1.4 (1.3) |
| pooled | fsync (default) | 2.1 (1.9) | 1.6 (1.6) | 1.7 (1.6) | 1.0 (1.0) |
| pooled | replicated | 2.3 (2.2) | 1.8 (1.8) | 1.6 (1.6) | 1.1 (1.1) |

The ranges of slotkv's and `baseline`'s rates overlap, and in closed loop `baseline` has the higher median
rate in three of the four configurations. The plots have one line for each run.

![Checkout p99 against throughput, multiplexed clients](latency_multiplexed.svg)
![Checkout p99 against throughput, pooled clients](latency_pooled.svg)

Below its peak, slotkv saves CPU time by starting batches 1 ms apart, which adds up to about 1 ms to the
median checkout. `--batch-interval-us 0` trades that saving for the lower latency.
[replication.md](../docs/internals/replication.md) has the checkout stall when the primary fails under load.

### Larger values and more writes

Half of the operations are writes, with values of about 1 KB. The flag is
`--generator-flags='--min-value-bytes 512 --max-value-bytes 2048 --keys 100000 --zipf 0 --mix
hold=150,write-cart=80'`.

| Profile | System | Thousand operations per server CPU-second | At thousand operations/s | Closed loop: per CPU-second | Closed loop: per second |
|---|---|---|---|---|---|
| multiplexed | slotkv-fsync | 178 (145-179) | 272 (227-299) | 181 (177-195) | 410 (377-418) |
| multiplexed | slotkv-replicated | 216 (204-224) | 316 (289-317) | 247 (231-251) | 575 (541-630) |
| multiplexed | valkey-replicated | 52 (41-68) | 111 (84-146) | 98 (91-107) | 241 (214-262) |
| multiplexed | redis-replicated | 55 (54-62) | 117 (117-128) | 93 (81-95) | 233 (196-233) |

### Overload

`python3 -m benchmarks.overload --duration 5 --generator-cores 3-10` offers the primary twice its
closed-loop peak of reads and holds, at default durability. No run had an election or a failed operation.

| Connections | Peak, thousand operations/s | Served, of the peak | Highest RSS without the keys, MiB |
|---|---|---|---|
| 16 multiplexed | 1,424 (1,315-2,128) | 91% (91-173) | 55 |
| 256 multiplexed | The same | 149% (93-155) | 123 |
| 256 pooled | 70 (65-73) | 100% (100-101) | 44 |
| 4,096 pooled | The same | 77% (61-80) | 50 |

A connection with a backlog gets its replies in fewer sends, so multiplexed clients can exceed the peak.
Steal time probably lowered two of the three peaks, which inflates the shares. The run with the highest
peak served 91% and 93%.

Thousands of pooled connections cost more kernel time per request. With an earlier build and two
generator threads on a shared machine, 4,096 served 71% of the rate of 256. A closed loop that spreads its
operations over 256 multiplexed connections reaches about half the rate of 16
([journal/overload.md](overload.md)).

A closed loop with 6,144 operations in progress and `--hold-ms 5000 --mix hold=10,checkout=1,increment=45`
kept one shard busy for 30 minutes, at 1,446,000 operations/s on a shared machine and disk. It grew to
32 million keys. There was no election and no violation, and the longest checkout took 137 ms.

### Distance to the roofline

`slotkv-null-shard-bench` exchanges the on-sale's messages and writes its log, but parses and stores
nothing. CPU µs per operation ([journal/roofline.md](roofline.md)):

| Load | Null shard | slotkv | Ratio |
|---|---|---|---|
| multiplexed, 600,000/s, replicated | 0.49 (0.46-0.56) | 2.3 (2.1-2.4) | 4.7 |
| multiplexed, 600,000/s, fsync | 0.76 (0.72-0.79) | 2.8 (2.7-2.9) | 3.7 |
| pooled, 60,000/s, replicated | 12.3 (11.1-12.7) | 20.1 (19.2-21.2) | 1.6 |
| pooled, 60,000/s, fsync | 13.5 (13.3-15.4) | 24.5 (23.4-25.3) | 1.8 |

## Method

`make bench` runs the density benchmark on twelve idle cores, and then one hot shard on six. For each of three runs it starts a fresh cluster of every system
under both client profiles, preloads 500,000 keys per shard, and measures the closed loop. It then
brackets and bisects the open-loop rate in at most six steps of 2 s, to within 11%. A rate passes if
checkout p99 is at most 5.25 ms and 97% of the offered operations complete in time. A run in which
no rate passes counts as zero. The table, all measurements, and a plot of latency against throughput
for each profile go to `build/benchmark`.

| System | A write is acknowledged after |
|---|---|
| `slotkv-fsync` | `fdatasync` on the primary and one replica |
| `slotkv-replicated` | A page-cache write on the primary and one replica |
| `valkey-fsync`, `redis-fsync` | `WAITAOF 1 1` with `appendfsync always`; multiplexed clients send `WAIT 1` first |
| `valkey-replicated`, `redis-replicated` | `WAIT 1`, with no disk writes at all |

The peers run without snapshots, log rewrites, replica buffer limits, the slow log and latency
tracking. Their checkouts are same-slot Lua scripts, while slotkv's span several slots.

`python3 -m benchmarks.compare --help` lists the options. This compares two builds on chosen cores:

```sh
python3 -m benchmarks.compare --variant old=../old/build/release/bin \
    --systems slotkv-fsync old-fsync --profiles multiplexed \
    --server-cores 8-10 --generator-cores 11-13 --base-port 7100
```

`python3 -m benchmarks.paired OLD_BIN NEW_BIN` runs two builds at the same time, which resolves differences
of about 2% on a shared machine. `python3 -m benchmarks.pacing` compares `valkey-benchmark` with and
without batch pacing.

## Cost of statistics and TLS

The slow log, command histograms, counters and permission check are always on. The on-sale takes 0.5%
(0.1-1.9) more CPU time than on a build without them, and -0.3% (-1.3 to 1.7) more than on one without
Lua. Two copies of one build differ by 0.2% (-0.1 to 1.3). These figures are from earlier builds.
[command-timing.md](command-timing.md) has the method.

`python3 -m benchmarks.tls` measures server CPU microseconds for a GET of 100 bytes from 50 connections,
and for a new connection with an ECDSA certificate. slotkv is a shard of three nodes that confirm each
batch of reads, also over TLS. Each peer is one node.

| System | GET | With TLS | GET, 16 deep | With TLS | Connection | With TLS |
|---|---|---|---|---|---|---|
| slotkv | 22 (22-23) | 30 (28-39) | 1.6 (1.5-1.8) | 2.2 (2.0-2.5) | 133 (118-136) | 1,030 (964-1,041) |
| Valkey 9.1 | 15 (11-16) | 17 (16-25) | 1.3 (1.1-1.9) | 1.9 (1.9-2.3) | 131 (113-151) | 916 (869-1,127) |
| Redis 8.8 | 14 (12-15) | 22 (21-22) | 1.5 (1.4-1.6) | 2.1 (1.9-2.2) | 141 (124-146) | 1,095 (931-1,214) |

The client offers the curve P-384 first. One that offers X25519 costs about a third less. Resuming a
session saves about 500 µs with an RSA certificate (`--key-type rsa`), and nothing measurable with ECDSA.
[tls-handshake.md](tls-handshake.md) has those runs, of an earlier build.

## Stalls and transfers

```sh
python3 -m benchmarks.stalls
python3 -m benchmarks.stalls --keys 10000000 --expiry-only
python3 -m benchmarks.measure_transfers
python3 -m benchmarks.interference --duration 3
```

Two shards at default durability on a 32-vCPU AMD EPYC VM with a noisy host. All six nodes share one disk that
writes 1.4 to 1.9 GB/s. A stall is the longest latency of a client that sends a request every 2 ms.

| Operation | Write stall, ms | Replica read stall, ms | Rate or duration |
|---|---|---|---|
| None | 2 (2-4) | 0.5 (0.4-1.3) | |
| Tables grow to a million keys | 13 (12-15) | 11 (9-12) | |
| To ten million (two runs) | 14-25 | 15-23 | |
| A million holds expire at once | 7 (6-8) | 3 (2-4) | `DBSIZE`, `SCAN` and `RANDOMKEY` take at most 9 ms |
| Ten million (two runs) | 13-14 | 8-19 | They take at most 25 ms |
| Import of 100-byte values (six) | 11 (9-12) | 6 (4-10) | 833,000 (651,000-912,000) keys/s |
| Import of 1,000-byte values | 21 (19-23) | 9 (6-10) | 322 (255-361) MB/s for 1 GB; 317 (299-373) for 333 MB |
| Import commit, a million keys into a million | 11 (9-14) | 4 (3-5) | 1.1 (1.0-1.4) s |
| Import commit that pulls 2 million keys | 21 (14-35) | 15 (14-16) | 2.1 (2.1-2.7) s |
| Import rollback of 333 MB | 7 (3-16) | 3 (2-5) | |
| Checkpoint of 2 million keys | 5 (5-7) | 0.4 (0.4-0.9) | 1.1 (1.0-1.5) s |
| Migration and handoff of 2 million 100-byte values (six) | 9 (6-13) | 7 (5-13) | 1.96 (1.46-2.63) million keys/s, of twelve |

The three copies of the 1 GB import are 58% (54-59) of the disk's limit.

At 70% of the closed-loop rate, 0.7 to 1.0 million operations/s in six runs, checkout p99 is 4.7 ms
(3.3-6.8). With 300 slots moving and 10 MB/s of imports it is 5.1 ms (4.5-7.2), or 1.24 times (0.74-1.38)
as much. The longest checkout rises from 8 ms (6-11) to 18 ms (14-19). For a client that does not reload
its slot map on `MOVED`, it is 21 ms (16-42), measured with an earlier build.

## Memory

`python3 -m benchmarks.measure_memory` reports the growth of a node's RSS in bytes per key, at 67 key
counts from 500,000 to 2 million. Keys are in all slots, or in a third with `--slot-count 5461`. Cells
cover the three nodes of three runs.
[storage.md](table-layout.md) describes the keys, and measures the storage layer alone.

| Data | slotkv | slotkv, a third of the slots | Redis 8.8 | Valkey 9.1 |
|---|---|---|---|---|
| 500,000 holds | 72.4 (70.8-72.7) | 72.4 (72.2-72.6) | 138 | 149 |
| 1 million holds | 66.6 (64.8-66.7) | 66.4 (64.6-66.6) | 132 | 135 |
| 2 million holds | 66.8 (65.9-66.9) | 66.8 (65.9-66.8) | 129 | 128 |
| Holds, highest sample | 73.2 | 72.6 | 139 | 149 |
| 500,000 carts | 134.3 (130.3-134.9) | 133.6 (130.1-134.4) | 217 | 228 |
| 1 million carts | 133.9 (132.4-134.3) | 133.5 (131.8-134.2) | 210 | 215 |
| 2 million carts | 133.8 (133.3-134.0) | 132.9 (131.9-133.1) | 208 | 208 |
| Carts, highest sample | 137.6 | 136.0 | 218 | 229 |

Each sample follows a pause of 0.5 s. While a heap grows by over 2.5 MiB/s, up to 4 MiB more is prefaulted.
The peers' figures vary by about one byte. Full nodes whose value size changes three times reach an RSS of
266 to 346 MiB with `maxmemory` at 256 MiB, and 1,039 to 1,126 MiB at 1 GiB
(`python3 -m benchmarks.fragmentation`).
