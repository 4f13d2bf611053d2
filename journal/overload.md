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
a fair server answers the connections without a backlog at once. Under real overload every connection
has a backlog, and the cost disappears.
