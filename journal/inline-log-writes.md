# Writing the page-cache log on the loop's thread

With `--durability replicated`, handing a write to the log thread and back costs two thread switches
for one short system call. But a page-cache write can block, and a blocked loop could neither hand over
leadership nor answer `UNKNOWN`.

So the loop's thread writes between iterations, when it holds no state. The main thread looks every
8 ms, and runs the iterations itself while the same write is still in progress. After a write of over
2 ms, the log thread takes over for 100 times as long. The test in which no quorum can write now runs in
both durability modes.

Thousand operations per server CPU-second, without pacing, three alternating runs:

| Load, operations/s | Log thread | Inline |
|---|---|---|
| multiplexed, 100,000 | 74, 74, 76 | 79, 81, 86 |
| multiplexed, 600,000 | 291, 291, 298 | 299, 312, 296 |
| pooled, 12,000 | 10.4, 10.6, 10.1 | 10.8, 11.0, 10.8 |
| pooled, 60,000 | 29.4, 28.6, 29.6 | 29.7, 30.5, 30.2 |

The gain is 3 to 9%, less than we expected. Each node's threads shared one core, where a switch needs no
interprocessor interrupt. Unpinned nodes were not measured. Inline syncs are in
[request-path-alternatives.md](request-path-alternatives.md).

## Removed

The gain applied only to a mode that is off by default, and was measured without batch pacing, which
removes most of those thread switches anyway. The price was an event loop that two threads could run, a
mutex around each iteration, a stall of up to 16 ms when a write blocked, four timing constants, and a loop
that the simulator could not reproduce. `experiments/inline-log-writes.patch` restores it.
