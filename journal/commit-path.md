# The path of a commit

## Problem

At 120 shards the disk added 8 ms to the median checkout, although a write and a flush take the device 0.65 ms.

`experiments/commit-path-trace.patch` records each stage in all 18 servers and 7 proxies, and alternates variants within one run of the main job, every
1 s or 200 ms. Unless stated, the figures are from a shared 32-vCPU Intel VM whose other work was frozen, with the ordinary build and 3 to 5 s for each variant.
Medians repeat within about 0.3 ms. **The slices cannot compare p99**, because one stall of the disk decides it.

| Stage, before the changes | p50, ms | p90 |
|---|---|---|
| Commit steps, reading the proxies and the primaries' batches, together | 0.55 | 0.87 |
| Arrival of an append at its replica, from the tick | 0.84 | 1.32 |
| Start of the log write, from the tick | 0.99 | 1.27 |
| Waking the log thread, and the digest | 0.06 | 0.11 |
| `pwritev2` of 49 KB | 0.51 | 0.74 |
| `fdatasync`: the inode's block, and then the flush | 0.65 | 1.47 |
| Until the loop notices the completion | 0.19 | 0.60 |
| **A commit, from its batch** | 2.98 | 5.23 |
| A write's answer, from its arrival at the proxy | 5.58 | 8.11 |
| The same after all earlier replies of its connection | 8.48 | 12.85 |

So a write ends during the next tick's batches, and the commit follows them. A connection waits for the slowest of 120 commits, which nearly always included a second write.

## What was changed

| Cause | Change |
|---|---|
| A node has one write outstanding. Once it had missed a group commit, that write waited for the next tick, whose entry could not join it. **The node stayed one behind** until a tick without an entry | Entries join a write until its group commit starts |
| The write started half a tick after it, before about a third of the appends. A write that found the disk busy until the last quarter waited for the next tick | `WriteGatherer` moves the deadline to the phase by which 15 of 16 ticks are complete. Each tick has the right to one write |
| Replies were sent at once while an earlier tick was uncommitted. After its last commit they **waited for the commits of the present tick**, so the slowest reply got the longest delay | `ReplyGatherer` sends when a tick's last batch commits |
| The loop looked for completions only between iterations | It looks after each primary's batch |

| Variants of one run, p50 (p90) in ms | Commit | Answer | In order | Flushes to proxies per second |
|---|---|---|---|---|
| Before | 3.98 (6.29) | 6.22 (8.77) | 9.29 (13.9) | 24,200 |
| Entries join | 3.32 (5.49) | 6.00 (8.36) | 8.55 (12.9) | 21,900 |
| And the adaptive deadline | 3.08 (5.12) | 5.60 (8.20) | 8.32 (13.1) | 22,000 |
| And a send at each commit of an earlier tick | 3.11 (5.29) | 5.27 (8.25) | 8.77 (13.2) | 26,800 |
| Instead one send at its last commit (**chosen**) | 3.15 (5.30) | 5.32 (8.45) | 9.18 (14.0) | 16,400 |
| The fourth row, with completions after the last primary and other time slices | 2.97 (4.78) | 4.99 (7.35) | 7.38 (12.1) | 25,700 |
| All chosen changes, in a later run with other commits | 2.64 (4.11) | 4.53 (7.22) | 7.28 (10.2) | 12,400 |

The change to the replies shows no gain in the ordered latency by itself. It saves a third of the sends. Its price is that a read can wait for up to one interval instead of until the next tick.
Looking after each primary rather than the last gained nothing here. On an idle AMD VM with slower cores it took the commit from 5.24 to 4.85 ms, and from 4.13 to 3.40 ms, in two runs with a real-time log thread.

**On that AMD VM the first three changes and those of other entries gained little:** whole runs went from a p50 of 14.1 to 13.1 ms, and from 7.4 to 5.9 ms at a tenth of the rate.

## Rejected

| Attempt | Result |
|---|---|
| No gathering | A quarter more writes, and the same commit time (2.93 against 2.98 ms) |
| A deadline that half of the ticks miss | No gain: 2.72 against 2.68 ms |
| The log thread at real-time priority (`experiments/realtime-log-thread.patch`) | Its wait for a core during a sync falls from 105 to 5 µs, and the ordered p50 from 7.0 to 5.5 ms in two runs. But the AMD VM's loops are saturated, and there it rose from 16.3 to 18.2 and from 9.8 to 10.9 ms. The thread also stays on a busy core beside idle ones: a closed loop on three shards fell from 1.05-1.16 to 0.94-1.03 million operations/s |
| Nice -15 for the log thread, or a loop that yields during a write | They remove two thirds and half of that wait. The ordered p50 was 6.4 and 6.9 ms against 7.1 |
| Time slices of 0.1 ms for the log thread and 2.5 ms for the loop | A third less waiting, and 0.03 ms of the commit. The loop would no longer preempt other threads on small machines |
| The log thread on its loop's core | The commit is 0.15 to 0.6 ms shorter in three runs, and the ordered p50 is within 0.25 ms. It would take time from a saturated loop beside idle cores |
| Blocks of 4 KiB, or no deferred work in a tick's first iteration | No change |
| Ticks of 1.6 and 2.5 ms | The ordered p50 was 7.0 and 6.7 ms against 6.4. On the AMD VM 2.5 ms was better by 1.1 and 1.3 ms |

A test program wrote 18 files of 40 KB every 2 ms. The median of a write with its sync, in ms:

| Appended | Prewritten | Appended with `RWF_DSYNC` | Appended, 4 KB each | Prewritten, evenly staggered | Three files of 240 KB |
|---|---|---|---|---|---|
| 1.12 | 0.82 | 1.12 | 0.81 | 0.33 | 0.60 |

The device serves simultaneous requests in turn, so their number matters more than their bytes. We had expected import chunks to matter, but a tenth of the bytes saves only 0.3 ms.
Zeros would save as much, and double the bytes. This disk has no command that writes zeros.

## What still stands in the way

- **The loops' CPU time.** On the AMD VM a tick's work ends after 1.3 to 1.6 ms at the median, and a fifth to two fifths of the ticks begin before the last one's has ended.
  Without any `fdatasync`, the ordered p50 there was still 13.8 and 6.6 ms, against 18.2 and 10.9.
- **One write takes most of a tick:** 1.35 to 1.5 ms here and 1.6 to 2.0 ms there, in three round trips to a device with one queue. With the wait for the tick and for the appends, a write's answer takes 4.5 ms before any ordering.
  Overlapping writes were not built. They would remove the wait for a slow predecessor, but add requests to the same queue, and no write would be shorter.
- **The host stalls the disk.** In one run, all 18 servers had writes or syncs of 25 to 50 ms twice in 28 s. In another they took 10 to 90 ms for the last 1.5 s, at an unchanged 450 MB/s. Those set p99.
- **Bytes were not reduced.** The log takes 305 of 315 bytes per operation and zeros 10, so only smaller entries or compression would help.
- **Early checkpoints.** Once a third of the free space is gone, here after 33 s, all servers copy without yielding, and the disk gets 1.2 GB/s. Pacing them would only postpone that, because the logs fill the rest within 100 s.
- A commit needs the primary's own write, so a quorum does not hide a slow server.
- A replica applies committed entries while it receives an append, and so before its write starts. We estimate 0.2 ms, and did not try to defer it.
- At a tenth of the rate, batches are small enough to keep their zeros, which are then about a third of the disk's bytes until segments are reused.
- **The pacer's trials are not the cause.** With ticks forced on, three alternating runs on an AMD VM with steal time gave a p50 of 12 to 17 ms against 12 to 19. The servers used 10.1 to 10.6 µs per
  operation against 10.2 to 10.8, and 72 against 75 to 81 at a tenth of the rate.
