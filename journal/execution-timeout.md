# The execution timeout

A transaction of 100,000 `LCS`, a set operation that repeats a key 100,000 times, or a pattern such as
`*aaa…ab` on long keys stopped a shard until `busy-timeout-ms`.

| Option | Result |
|---|---|
| Limit sizes: commands in a transaction, operands, pattern length | The cost is a product of sizes, so safe limits refuse ordinary requests |
| Read the clock after each command | Costs every checkout, and does not bound one command |
| A flag that the watchdog thread sets | Not deterministic, so the simulator could not run it |
| **Count steps, and read the clock every 16,384** | One addition for each command or element |

The limiter unwinds with an exception, as the memory limit does, because the loops are visitors several
calls deep. Commands that are linear in one value are not interrupted.

A time limit alone was not enough for patterns: a pattern index matches each written key, on replicas
too, where nothing can be rolled back. Backtracking took pattern size times key size. A bit-parallel
automaton takes at most 9 word steps for a byte, but costs 256 steps for each pattern byte to build and
cannot skip with `memchr`. So a pattern switches to it once backtracking has repeated about that many
steps. We chose the thresholds from these counts, not by measurement.
`KEYS` with `*`, 500 `a` and `b`, over 100 keys of 50,000 bytes, fell from 3.85 s to 0.08 s (one run each).
