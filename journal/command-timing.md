# Timing commands without a clock read for each

An operation costs about 1,000 ns of CPU time and a clock read about 25 ns. Two reads around every
command, as in Valkey, would cost at least 5%, and more for a transaction of several commands. That is an
estimate; it was not built. The two consumers of timing need different things.

**Histograms and `usec` need an unbiased estimate.** Sampling at a fixed rate would show nothing, or 128
times too much, for a command that an operator runs once. So each command's first 128 calls in a second
are all timed, and later ones at random intervals with a mean of 128. A sample's weight is drawn before
the call runs, so it does not depend on the result. A command that always takes 8 ms or more is
therefore never sampled.

**The slow log must miss nothing, but needs no precision.** The scheduler already read the clock after
each request that can be slow, to end a long batch. That read moved into the executor, and the time
since the previous read is charged to the request. One more read at the start of each window keeps
parsing out of it. The error is the fast requests in between: microseconds against a threshold of 10 ms.

## Cost

This covers all that was added to the request path: timing, the slow log, error and lookup counters,
and the permission check.

Callgrind counted `RequestScheduler::run_requests` on a primary, with its clock slowed 200 times so that
batches and sampling behave as at full speed. The 48,000 operations came in pipelines of 32: 24 GET,
6 SET, one INCR and one transaction of four commands. Repeats differ by less than one instruction.

| Build | Instructions per operation | Clock reads per operation |
|---|---|---|
| Before | 1,882 | 0.28 |
| A start time carried around each handler | 1,951 | 0.34 |
| One branch for each call, and the threshold examined once for each batch | 1,944 | 0.34 |

CPU time was measured with the closed-loop on-sale on one shard, with `--durability replicated`, on a
machine with a load average near 40. Six alternating runs were useless: 172,000 to 383,000 operations
per CPU-second before, and 148,000 to 381,000 after. Running both builds at the same time on the same
core cancels most of that noise. Eight such pairs gave -0.9, 0.4, 1.1, 1.4, 2.1, 2.5, 2.5 and 3.1% more
CPU time per operation, a median of 1.8%.

The goal was no measurable cost, so this is a small miss. Most of it is bookkeeping in `run_handler` and
`execute_unit` rather than clock reads.

## Simultaneous runs

Reading the clock after each `SET` took 3.5% of the user time of pipelined writes. `SET`, `MSET`, `DEL` and
`HGETALL` now skip it while request and reply are within 1 KiB, and the timed path is out of line.

`python3 -m benchmarks.paired` serves 400,000 operations/s on two shards at once, and exchanges their cores
every round. CPU time per operation of the full server over that of the other build, in three sets of four
pairs:

| Other build | Median of each set |
|---|---|
| The same | 0.999, 1.002, 1.013 |
| Without timing, the slow log, hit and failure counters, and the permission check | 1.005, 1.019, 1.001 |
| Linked without Lua | 0.987, 1.017, 0.997 |

Neither is distinguishable from the first row. The counters' instructions remain, so their cost is not
zero: it is below what this method resolves, about 1.5%.
