# A tick that follows the commit time

## Problem

The tick of 2 ms was tuned on loopback. On 6 servers with nine nodes each and a round trip of 2.4 ms, nodes and agents
used 4.8 to 5.8 cores for 225,000 operations/s, and still 4.6 for a fifth of that. So the cost is per tick. In a profile,
`sendto` had 22%, `epoll_pwait2` 18% and waking nodes 9%, interrupts included.

Runs of 6 s with multiplexed clients and fixed ticks:

| System | Runs | Cores of nodes and agents | Kernel threads | Checkout p50, ms | p99, ms | Echo p99, ms |
|---|---|---|---|---|---|---|
| Valkey 9.1, `WAIT 1`, no disk | 2 | 6.9-7.3 | 2.6-2.7 | 21-25 | 72-126 | 17-32 |
| c155f7c | 1 | 10.3 | 5.0 | 15 | 51 | 27 |
| 2 ms | 4 | 4.8-5.8 | 3.2-4.0 | 11-17 | 21-38 | 12-18 |
| 4 ms | 1 | 4.4 | 3.4 | 15 | 31 | 15 |
| 6 ms | 5 | 3.5-3.8 | 3.4-3.5 | 13-16 | 29-42 | 14-20 |

Most of the kernel threads' time is the network tunnel's. Clocks that differed by 15 ms made no difference.

## Design

`TickScaler` takes the longest of 2, 4 and 8 ms that is at most 1.5 mean commit times.

| Signal | Verdict |
|---|---|
| The round trip | Misses slow disks and ticks that overrun |
| Overruns | Misses the network |
| The commit time, continuously | Covers all three, but a commit can wait for 5/8 of a tick, so a long tick would sustain itself |
| The commit time in a window of base ticks | Chosen. The window is 5% of the time, and contains the existing probe |

A tick grows only after three windows agree, and shrinks after one. The probe compares undelayed requests with base
ticks, so a second comparison, of the window with the long ticks around it, protects clients that wait for replies.

A fixed tick of 6 ms also cut the imported bytes from 75 to 49 MB, because the transfers' token bucket held 2 ms. It
now holds one tick.

## Fixed against adaptive

Three alternating runs of `benchmarks.density` on loopback, on a machine that other work overloaded, so that commits
were slow. There the longer tick did cost latency:

| Tick | CPU µs per operation | Checkout p50, ms | p99, ms |
|---|---|---|---|
| Fixed | 22.3 (20.9-22.7) | 6.5 (5.4-6.8) | 15.5 (14.3-15.9) |
| Adaptive | 16.6 (16.5-19.0) | 7.4 (6.0-7.6) | 19.2 (16.6-19.7) |

[scale.md](scale.md#beside-valkey) has the comparison on a network. There the adaptive tick saved less than a
fixed 6 ms had: the commit counts suggest that it mostly chose 4 ms. On loopback, five of six VMs kept 2 ms, at mean
commits of 0.9 to 2.5 ms. The sixth had 4 ms commits and lengthened its tick.
