# The speed of a snapshot that a shard waits for

## Problem

If a primary dies while one replica [lags by 1.1 GB](slow-hosts.md#a-survivor-that-lags-by-1-gb), writes stopped for
1.9 s. The target is 1 s. The election takes 10 ms, and the rest is the snapshot.

All nodes shared six cores and one disk. Other jobs loaded the machine, so each table names the load average on its
32 cores. *Large* is 1.1 million values of 1,000 bytes (1.12 GB), and *small* is 8 million of 80 bytes (0.79 GB).

## Roofline

The stages already overlap, so the slowest thread or device is the bound. Thread times are from one profile each.

| Stage | Large, s | Small, s |
|---|---|---|
| One sequential copy of 1.1 GB from memory | 0.12 | |
| Encoding alone, in hash order, in a microbenchmark | 0.33 | 0.70 |
| The sender's event loop, with the socket and, for large, its own checkpoint | 1.4 | 1.2 |
| The receiver's event loop | 1.2 | 1.6 |
| Its disk thread; of that, the aligned copy and the checksum | 0.84; 0.35, 0.08 | 0.50; 0.20, 0.04 |
| Its page faults, summed over three prefault threads | 1.3 | 1.2 |
| The disk, at the 600 and 800 MB/s of direct `dd` writes of 256 KiB and 4 MiB | 1.9, 1.4 | 1.3, 1.0 |

The disk was shared, and is faster at times: the best transfers took 1.0 s. Four stages are near or above 1 s, so no
single change reaches the target.

## Attempts

Seconds without writes, for large, in alternating runs. The load fell from 80 to 20 during the series.

| Change, by itself | Runs | Verdict |
|---|---|---|
| None | 2.93, 1.77, 1.81 | |
| Chunks of 1 MiB instead of 256 KiB | 2.24, 3.31, 1.76 | Measured again below |
| Chunks of 2 MiB | 1.65, 1.23, 1.61 | The best here, but a slow link would retransmit them sooner |
| A window of 32 chunks instead of 8 | 3.64, 1.62, 1.68 | Within the noise, and older receivers drop the excess |
| A sync per 64 MiB instead of 8 | 1.00, 1.62, 1.74 | Unclear, and it lengthens the log syncs of other nodes on the disk |
| Prefaulting 32 MiB ahead instead of 8 | 2.41, 1.65, 1.87 | No gain |
| 1 MiB and the last three together | 1.30, 1.62, 1.27 | Like 2 MiB alone |

Prefetching, in milliseconds of CPU for the encoding alone:

| Change | Large | 4,000-byte values | Small |
|---|---|---|---|
| None | 335, 325, 362 | 162, 165, 160 | 694, 700, 724 |
| Bytes 512 to 2,048 of the entry after the next | 273, 277, 309 | 166, 178, 155 | 673, 661, 692 |
| The next slot's buckets | 330, 335, 351 | 151, 187, 164 | 739, 738, 704 |

The first saves 3% of the transfer at one value size, and the second nothing. Neither was kept. A snapshot to a voter
was never paced. The receiver was empty in every run, so freeing an old state was not measured.

## Chosen

Both changes apply only before the first commit of the sender's term, when the primary serves nothing.

- **Chunks are four times as large,** if the receiver has acknowledged a window per response timeout on average. A large
  chunk then takes at most half of a timeout. Fewer wakeups matter most when the threads wait for a core.
- **The new primary suspends its own checkpoint.** The writes that caused the lag tend to start one, and it encodes on the
  same thread. We first took the resulting two modes of the sender's CPU time for noise.

| Data and load | Before | Large chunks | Suspension | Both |
|---|---|---|---|---|
| Large, 8 to 19 | 1.81, 1.19, 1.72 | 1.71, 1.04, 1.75 | | |
| Small, 9 | 1.65, 1.72, 2.04 | 1.77, 1.49, 1.74 | | |
| Large after `BGSAVE`, 70 to 85 | 2.98, 2.95, 2.43 | 1.58, 2.64, 1.65 | | 1.57, 2.27, 1.46 |
| The sender's CPU time in those runs | 1.30, 1.36, 1.65 | 1.36, 1.04, 1.39 | | 1.23, 0.94, 0.92 |
| Large after `BGSAVE`, 100 to 190 | 3.76, 4.81, 3.49 | | 4.41, 3.99, 3.59 | 2.30, 1.49, 2.02 |
| The sender's CPU time in those runs | 1.35, 1.32, 1.23 | | 1.22, 1.15, 1.02 | 0.94, 1.36, 0.88 |
| Large, rising to 210 | 3.22, 3.16, 2.75 | | 3.73, 2.88, 3.05 | 3.35, 3.22, 3.47 |
| Small after `BGSAVE`, 55 to 70, with under 0.2 s in the run queue | 2.23, 2.47, 1.99, 2.19 | | | 1.93 |
| The same, with 0.7 to 1.7 s in the run queue | 4.03 | | | 3.16, 3.28, 3.14 |
| The sender's CPU time in both rows | 1.61 to 1.94 | | | 1.27 to 1.42 |

One more run of small took 31 ms and is excluded, because it sent no snapshot. Its logs were not kept. With small keys the
receiver's event loop is the bound.

The gain is clear for large during a checkpoint on a busy machine, and within the noise in the other series. The target is still
missed. Reaching it needs a receiver that acknowledges entries before its snapshot is durable, which changes the consensus
rules, or a transfer of only the keys that differ, which does not help when all are new.
