# Closed loops on a node's own log and links

With three shards and 100 to 800 operations in flight, slotkv did 0.6 to 1.1 times Valkey's work per core.
The log threads took 25 to 31% of the CPU time: about 90 µs and three wake-ups for each sync. Context
switches alone were 23% of the profile, and sends 19 to 24%. No user function exceeded 1.2%.

## Method

Nine nodes on four cores and the on-sale generator on two, on a machine with a load average of 25 to 90 and
one shared disk. Consecutive *continuous* runs of 1 s differed by up to a factor of two. In *interleaved* runs,
the generators of all variants take turns of 60 ms, by `SIGSTOP` and `SIGCONT`, so they see the same noise.
Those runs charge each cluster for its idle time. We noticed late that their pauses probably also keep
[`BatchPacer`](batch-pacing.md) suspended.

## Each option by itself

Ratios to the unchanged server, median (range) of three interleaved runs:

| Option | 128 multiplexed: rate | Per CPU-second | 96 pooled: rate | Per CPU-second |
|---|---|---|---|---|
| `RWF_DSYNC` instead of `fdatasync` | 0.85 (0.72-1.17) | 0.93 (0.92-1.00) | 1.04 (0.92-1.11) | 0.99 (0.96-1.12) |
| `deferred-write-completions.patch` | 0.90 (0.79-0.98) | 0.94 (0.93-1.01) | 1.04 (1.00-1.23) | 1.05 (0.97-1.16) |
| `adaptive-hedge.patch` | 0.76 (0.68-1.11) | 0.94 (0.87-0.99) | 1.18 (0.87-1.31) | 1.06 (0.91-1.10) |
| A batch waits for the previous commit | 0.96 (0.87-1.23) | 1.11 (1.08-1.17) | 1.19 (0.95-1.30) | 1.13 (1.05-1.25) |
| The same, then half a log write (six runs) | 1.09 (1.01-1.17) | 1.21 (1.18-1.32) | 1.04 (1.00-1.09) | 1.19 (1.12-1.22) |
| The same, then a quarter (six runs; adopted) | 1.11 (1.06-1.14) | 1.22 (1.16-1.24) | 1.05 (1.03-1.11) | 1.16 (1.14-1.23) |

- **`CommitPacer`**, the last row, removes 36% of the log threads' wake-ups. Applied to every load, it cost one
  shard 21% of its rate with 8 pooled operations in flight, 13% with 768, and 9% with 3,900 multiplexed. A limit
  on the loop's busy time did not separate these cases. The requests per log write do. An upper limit of 96
  still cost three shards 9% with 768 in flight, so it is 48.
- **The two patches** together add about 3% to the pacer's work per CPU-second. One distorts the measured sync
  time and the other delays the hedge, so they stay in `experiments/`.
- **Replicas that gather reads** for half a log write saved no wake-ups, and lowered the multiplexed rate by 9 to 15%.
- **Syncs in the event loop** gave 10 to 26% more per CPU-second at a 37 to 48% lower rate. On primaries alone
  they cost 17 to 27% of the rate.
- **Linux AIO** was measured only in a small program. A synced 4 KiB write cost the process 58 to 76 µs instead of
  93 to 106, but the kernel workers on the disk's interrupt core 79 to 120 µs instead of 9 to 113, other
  programs' work included. Our first run counted the wrong core's workers, and showed half the cost. `io_submit`
  can also block the loop on a stalled file system.
- **Values of 1 to 256 KB.** Copies take 13% of the time (Valkey: 6%), page faults 8%, and the bulk thread with
  its zeros 2%. Pacing full batches too gained nothing.
- **Early release of clean reads** was not repeated: it
  [saves no CPU time](request-path-alternatives.md), and replies on a multiplexed connection stay in order.

## Result

Thousand operations, median (range) of five continuous runs:

| In flight | Per second: new | c155f7c | Valkey | Per CPU-second: new | c155f7c | Valkey |
|---|---|---|---|---|---|---|
| 768 multiplexed | 491 (390-572) | 413 (393-627) | 342 (296-457) | 163 (146-188) | 165 (156-227) | 119 (102-127) |
| 128 multiplexed | 100 (85-117) | 110 (98-114) | 142 (89-161) | 52 (49-57) | 54 (47-57) | 55 (48-66) |
| 96 pooled | 58 (48-63) | 57 (52-62) | 66 (51-81) | 23 (22-26) | 25 (22-27) | 28 (26-31) |
| 96, large values | 37 (34-48) | 40 (35-44) | 53 (37-71) | 13 (11-16) | 13 (12-13) | 19 (16-20) |

In another series, `--durability replicated` did 2.1, 1.2, 1.3 and 0.9 times Valkey's work per CPU-second.

About 47% of the operations go to a primary and wait for a commit. With a commit of 0.9 ms, 128 in flight cannot
exceed 128 / (0.47 × 0.9 ms) = 300,000 operations/s, and half of that if each also waits for the previous commit.

## `BatchPacer` hides the gain

The continuous runs lack the gain of the interleaved ones, because the probes of `BatchPacer` take these closed
loops for open ones. Six continuous runs; the last two rows have both patches and half a log write:

| Pacers | 128 multiplexed: rate | Per CPU-second | 96 pooled: rate | Per CPU-second |
|---|---|---|---|---|
| None (c155f7c) | 177 (108-196) | 51 (46-55) | 103 (54-133) | 30 (20-38) |
| `BatchPacer` (c155f7c) | 144 (124-160) | 60 (58-64) | 89 (51-109) | 32 (24-39) |
| Both | 139 (131-164) | 58 (56-73) | 87 (50-98) | 36 (26-41) |
| `CommitPacer` | 173 (121-222) | 59 (50-74) | 110 (34-143) | 38 (22-48) |

It cannot simply be deleted. Without it, one shard in open loop fell from 190 to 126 thousand operations per
CPU-second at 200,000 multiplexed operations/s, and from 21 to 15 at 20,000 pooled. A better test for closed
loops would raise their rate by a fifth. The present one takes the lower of two 6 ms probes, and accepts 90% of that.
Taking the higher probe, up to 1.25 times the lower, raised the two rates by 8 and 4% in six runs. But the pooled
open loop fell from 24 (20-25) to 18 (16-21) thousand operations per CPU-second, so it was not adopted.

## With agents, on an idle machine

Three shards on nine cores, with 384 operations in flight on three threads. Median (range) of three runs of
`benchmarks.density --shards 3 --shard-rate 0 --generator-flags=--concurrency=128`:

| System | Multiplexed: thousand operations/s | CPU µs | Pooled: thousand operations/s | CPU µs |
|---|---|---|---|---|
| slotkv | 302 (293-393) | 12.6 (11.1-13.7) | 197 (196-225) | 24.8 (22.4-27.0) |
| `baseline` | 465 (432-484) | 15.1 (14.8-16.7) | 193 (188-194) | 36.2 (35.9-36.9) |
| Valkey | 504 (502-547) | 13.4 (12.4-13.5) | 176 (176-198) | 33.5 (31.5-34.2) |

The multiplexed rate is 0.65 of that of `baseline`, which never delays a batch. Within slotkv's runs a lower rate
comes with fewer wake-ups, so the probes are the suspect here too.

Three further runs on a VM with CPU steal support that. The multiplexed rate was 204 (198-299) thousand by default, 291
(290-466) with `--batch-interval-us 500`, and 527 (371-577) with 0, at 12.0, 12.8 and 13.6 µs. So the delays
halve this rate to save an eighth of the CPU time.
