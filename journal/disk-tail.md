# The disk and the tail of checkouts

## Problem

120 shards on 18 servers had a checkout p99 of 195 to 274 ms on one virtual disk, and 19 ms on tmpfs. They wrote 561 bytes per operation,
half of them zeros. All figures below come from an Intel VM on which builds and tests ran too (load average 20 to 50). They are indications.

## The device

It is a virtio disk with one queue, a write-back cache and no FUA, under ext4 without a journal and with `discard`. Its interrupt is on the last core.
A test program ran threads that each write and sync their own file every 2 ms, all at the same instant. Times are µs from that instant; ranges cover two to four runs.

| Files, bytes per write | Device MB/s | p50 | p99 |
|---|---|---|---|
| 1 of 18 KB | 10 | 590 | 2,800 |
| 18 of 18 KB, prewritten (the main job without transfers) | 170 | 870-1,210 | 1,600-11,000 |
| 6 of 54 KB, and 3 of 108 KB (one run each) | 180-210 | 1,000 | 13,000-23,000 |
| 18 of 40 KB, prewritten (with transfers) | 370 | 1,090-1,190 | 1,500-4,000 |
| The same beside 360 MB/s of zeros in even steps of 256 KiB | 730 | 1,420-1,640 | 2,400-4,200 |
| The same appended to allocated blocks, without zeros | 410 | 1,560-1,580 | 4,100-4,300 |
| The same appended without allocation | 420-470 | 1,610-1,710 | 6,500-8,000 |
| With zeros, while a file of 250 to 500 MB is removed | | 1,060-1,550 | 59,000-117,000 |

- It takes 0.65 GB/s from one syncing writer and 1.3 GB/s from four. **So it carries the main job's bytes only if they arrive evenly.** The servers
  filled 32 MiB with zeros at full speed, all at about the same time, because equal loads fill equal segments: 600 MB, or half a second of the device.
- The kernel merges the 18 flushes of a tick into about four. Fewer logs than loops would gain 0.2 ms at most, and `RWF_DSYNC` and blocks of 4 KiB gained nothing.
- Two wrong guesses. The last row first looked like the cost of zeros, but the program had removed the previous run's file inside the timed period.
  And appends took 7.5 ms until the files were created 16 inodes apart, so that their syncs no longer wrote the same inode block.
- Bulk data in other files would wait in the same queue and for the same flush, as [common-log.md](common-log.md) found.

**The roofline on this disk is near the limit.** A checkout waits up to 2 ms for a tick, and then for two of three syncs whose p99 is 1.5 to 4 ms.

## Zeros

Eighteen servers with three nodes each wrote the main job's bytes, as large values. Their loops queued for ten cores, so tmpfs is the reference. Runs of 8 s:

| | Device MB/s | Checkout p99, ms |
|---|---|---|
| Zeros at full speed | 560 | 51 |
| Zeros in steps that follow the log | 580-620 | 20, 47; with half as many requests 14, 12 |
| No zeros | 290 | 21, 16 |
| **Steps, and no zeros for batches of 24 KiB on a congested device** | 355 | With half as many requests 14 |
| tmpfs | | 9 |

Omitting the zeros always would be simpler, but an append costs a metadata write with each sync, or a journal commit, which doubles the latency of a disk
that is slow and idle. So the rule compares each sync with the fastest one. It cuts 39 shards with transfers from about 560 to 319 bytes per operation.
Small batches keep their zeros, so the target of 110 bytes is met only once segments are reused (113 at six shards, between checkpoints).

**This did not fix the main job.** On an idle machine, 120 shards then had a p99 of 330 to 830 ms on the disk and 112 to 205 ms on tmpfs, with 15.4 of 18 cores busy.
The load is 1.5 times as high for 100 ms of each second, which saturates the loops. Iterations of over 1.5 ms have the same flat profile as the others.

## Transfers during a burst

The scheduler judged overload over 100 ms, so it slowed transfers only after a burst. It now postpones their turns after 6 ms of saturation.
39 shards on six servers, with proxies and on tmpfs, in alternating runs of 8 s:

| | p99, ms | Import / required | Migrated keys/s per shard |
|---|---|---|---|
| Before | 35, 30 | 1.0 | 747, 731 |
| Postponed | 17, 21 | 1.0 | 640, 678 |

## Checkpoints

Equal nodes reach their limit together, and a checkpoint used half of the disk's time, so a few servers can saturate it. Each chunk also held the loop for
256 KiB. A checkpoint now runs in quarter chunks, just fast enough that every node of the server gets its turn.

By calculation that is 11 MB/s for each server of the main job. **Its gain is not established.** With three servers, p99 was 9.5 ms before and 10.1 ms after.
With six, the worst window had 160 and 25 ms before, and 186, 6.9 and 25 ms after, while builds wrote to the same disk. It needs an idle machine.

A run of 12 minutes with four shards of 500,000 keys, on tmpfs and busy cores, had checkpoints, growing tables and two minutes of expiring holds. The p99 of its
windows fell from 18 to 6 ms with the machine's other load, and was 5.7 to 7.7 ms while holds expired. The samples of its long iterations were mostly socket calls, with no
peak in table growth, expiry or publication.

## Logs that fill the disk

Five servers with 30 nodes and 3.3 GB of data filled a disk of 7.8 GB in seven minutes, because each node may log 256 MiB. Then no checkpoint fitted.
A node knows neither the other servers on its file system nor their data. But new data has passed through a log, so the decline of the free space bounds what the next
checkpoints need. A rule on the used share of the disk was rejected, since other programs' files would cause checkpoints for ever.

Eighteen nodes with 400 MB of checkpoints on a tmpfs of 1,000 MB, for 40 s at 12,000 operations/s:

| | Checkpoints | Free MB at the end | Operations/s that succeeded |
|---|---|---|---|
| Before | 0 | 62, refusing writes | 5,040 |
| Early checkpoints | 73 | 64, refusing writes | 7,640 |
| **Also no segments kept for reuse** | 108 | 150-380 | 12,000 |

[full-disks.md](full-disks.md) closes the remaining gaps.

## Slow syncs: a longer tick (rejected)

`experiments/stretched-tick.patch` lengthens the tick to 3, 4, 6 or 8 ms while the median write outlasts it. Six shards on tmpfs, with a sleep after each `fdatasync`:

| Sleep, ms | p50, fixed tick | p50, longer tick | p99, fixed | p99, longer |
|---|---|---|---|---|
| 0.25 | 2.9 | 2.2 (same tick) | 6.9 | 3.3 |
| 2.25 | 7.0, 6.9, 5.8, 7.7 | 5.3, 6.9, 5.1, 6.9, 6.2 | 7.7-11.9 | 8.7-12.8 |
| 4.25 | 9.6 | 9.6 | 13.1 | 17.7 |

The calculation had promised a growth of 1.25 syncs. It saved a fifth of the CPU time, but the median's gain is within the noise and p99 is worse. We suspect that the servers choose different
intervals, and so lose their alignment. The target of 1.5 syncs is still missed, at about 2. Overlapping writes were not built: each node has one write in flight, and so has the recovery from a failed one.

## Not done

Disks limited to 125 MiB/s or 3,000 IOPS were not measured. Neither the stall beside a loading node nor the steps of a publication were shortened.
