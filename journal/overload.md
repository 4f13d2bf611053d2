# Measuring a shard at twice its capacity

The first measurement proved little: the generator's concurrency limit held the excess, so the
servers never saw it. `benchmarks/overload.py` removes that limit. Its first three designs each
reported a shard that served more than its own peak.

| Design | Served, of the peak | Why it was wrong |
|---|---|---|
| All operations of the default mix | 145-166% | The replicas keep up with their reads, whatever happens to the primary |
| Only the primary's operations | 128-154% | A checkout needs the replies to its holds. Under a backlog the generator substitutes holds, which are cheaper |
| A mix without dependencies, closed loop of 64 per connection as the peak | 200% | That closed loop waits for the disk and does not saturate the primary |

The final design sends a mix without dependencies to the primary alone, and takes the best of two deep
closed loops as the peak.

## Leaving input in the socket: no demonstrated gain

With 32,000 operations in progress, 15 connections reached 1.8 to 2.1 million operations/s and 255
connections 0.7 to 1.1 million. The guess was that the primary wastes a `recv` for every few requests
of a connection whose turn is far off, and that its share of 2 KiB per read is too small.

| 255 connections, three alternating runs | Thousand operations/s | p99, ms |
|---|---|---|
| Unchanged | 896, 712, 1,143 | |
| No read while a connection has runnable requests | 942, 672, 970 | |
| Unchanged, second series | 926, 799, 1,112 | 107, 118, 84 |
| Reads of at least 16 KiB | 785, 979, 660 | 116, 93, 156 |
| Both (`experiments/deferred-client-reads.patch`) | 1,047, 1,283, 843 | 68, 62, 87 |

The ranges overlap, so the patch is not applied. In a profile, `send` took 43% of the primary's time
and `recv` 18%. The generator spreads new requests over all its connections, 3 to 8 in each write, and
a fair server answers the connections without a backlog at once.

## Many multiplexed connections: one send per turn

The guess was that the cost disappears under real overload, when every connection has a backlog. It does
for `recv`, at 1,800 requests per call. But a turn has 96 requests. With 16 connections each gets several
turns in a batch, and with 256 every turn ends in its own `send`: 25% of the primary's time, against 15%
at the peak. Cache misses over 31 MiB of input added under 2% to the parser.

Rates on the shared machine varied by half between runs, so the options were compared by counts. Two runs
each, with 255 connections. The probe is the median `GET` latency of a client without a backlog.

| Offered 3.6 million operations/s | Requests per send | Primary's time in user mode | Probe, ms |
|---|---|---|---|
| Unchanged | 94, 94 | 57%, 64% | 22, 25 |
| Turns 150 µs longer (`experiments/longer-turns.patch`) | 474, 568 | 72%, 72% | 77, 72 |
| Replies coalesced up to 16 KiB (chosen) | 362, 363 | 78%, 78% | 20, 19 |
| Up to 32 KiB | 645, 521 | 75%, 81% | 15, 21 |

Coalescing leaves the order of execution alone, and delays only a connection that has 64 KiB of runnable
input. Its own gain, in three alternating runs of `benchmarks/overload.py` on an idle VM:

| Served, of the peak | Before | After |
|---|---|---|
| 16 multiplexed connections | 90%, 107%, 96% | 114%, 112%, 106% |
| 256 multiplexed connections | 90%, 98%, 96% | 111%, 106%, 105% |
| Peak, thousand operations/s | 1,827; 1,572; 1,840 | 1,805; 1,809; 1,885 |

It costs 14 MiB of RSS with 256 connections. The shard serves more than its peak, presumably because
fewer connections of the closed loop have that much backlog.

## A closed loop over 255 connections: not solved

With 32,000 operations in progress no connection reaches 64 KiB. Each iteration reads nearly all of them
for 1 ms of execution, and `recv` takes 37% of the time. Sixteen connections served 1,666 and 2,065
thousand operations/s in the same conditions.

| Change | Thousand operations/s | Requests per `recv` | Per `send` | p99, ms |
|---|---|---|---|---|
| None | 893, 943 | 15 | 76 | 100, 100 |
| Reading pauses from a second read until the next turn | 707, 850 | 29 | 60 | 103, 87 |
| With a backlog, no client poll for 16 µs per event of the last one | 967; 1,196 | 21 | 74 | 89, 71 |
| Turns 150 µs longer | 1,370; 1,465 | 26 | 126 | 51, 42 |
| None, second series | 894, 634, 856 | 14 | 77 | 120, 141, 104 |
| A turn also finishes a remainder of up to 16 KiB | 1,057; 1,036; 972 | 20 | 97 | 311, 332, 291 |

Longer turns are the best here, but triple the probe's latency under overload. Finishing remainders
triples p99, probably at the expense of connections just above the threshold. Neither is applied.

## Thousands of pooled connections: not solved

Over 80% of the primary's time is in the kernel, for one `recv` and one `send` per request. Two things grow
with the connections.

**Wake-ups of the generator.** On loopback the sender pays for waking the receiver. The rate follows the
generator's context switches per request, which vary from run to run. Five generator threads:

| Connections | Thousand operations/s (switches per request) |
|---|---|
| 255, closed loop | 83 (0.41), 81 (0.43), 72 (0.58), 62 (0.62) |
| 4,095, overloaded | 68 (0.55), 63 (0.58), 49 (0.86), 45 (1.01) |

**Probably cache misses on sockets.** Two generator threads rarely sleep (at most 0.11), and a gap remains:
90 (77-105) against 64 (57-81) in six runs each, though a seventh pair gave 73 and 76. Those threads are
nearly saturated, so some of it may be theirs. The VM has no cache counters. The symbols that grow are those
that touch a socket first: `__inet_lookup_established`, `__fget_files` and `sock_poll`. The node's own
connection state adds about 3% of the time.

| 4,095 connections, overloaded | Thousand operations/s | Unchanged, alternating |
|---|---|---|
| Prefetching the next connection during a send | 57 (49-62) | 59 (50-68) |
| 64 events per poll instead of 256 | 44 (40-52) | The same |
| 1,024 events per poll | 42 (39-44) | 55 (49-72) |

Serving a subset of the connections repeatedly would keep their sockets in the cache, but starve the others.
It was not built.

Twelve later runs on six VMs with 8 cores served 73 to 126% of the peak, with a median of 100%. Steal time explains the
high shares: the VM with the highest peaks served 85% and 73%. Its profile was flat. The node's own first accesses to a
connection had about 7% of the time, so prefetching all of them would not reach 90% either.

## Connection churn

A connection with one `GET` took 67 µs on the primary and 13 µs on the replicas, in one profiled run. User
code is 9% of the primary's share. Closing takes 38%, sends 32% and accepting 10%. The replicas' time is
the quorum round that confirms the read, and about equals the survey's gap to the peers. Nothing was changed.
