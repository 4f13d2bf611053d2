# Restart time

## Problem

A node with 1 GB took 5 s to load. One thread did everything, and a profile showed 25% of it in clearing new pages and
15% in copying file contents. The log was read from the disk twice, since each pass evicts the page cache.

## Roofline

The disk reads 1.9 GB/s, so a checkpoint of 0.9 GB and 27 log segments, most of them awaiting reuse, take 0.95 s.
Applying 8 million keys on one thread takes 1.5 s, which is the bound as long as one thread owns the keyspace.

## Changes

All times are from a machine with a load average of 20 to 300 on 32 cores, with three cores for the node.

| Data, 1.02 GB in memory | Change | Before, s | After, s |
|---|---|---|---|
| A format 1 checkpoint and 3.5 million logged writes, on a cold disk | Prefault threads run during the load, files are read ahead on other threads, and the log is read once | 5.5; 6.5, 4.2, 5.7 | 2.7; 3.9, 3.9, 2.6 |
| A current checkpoint alone, on tmpfs | A table that is filled in hash order estimates its final size | 2.1, 2.7, 1.8 | 1.7, 2.1, 1.6 |

The three parts of the first row were not timed separately. Together they cut the loading thread's kernel time from
1 to 3 s to 0.2 s, so they need a second core.

A checkpoint lists keys in hash order, so a growing segment had all its entries in one probe sequence and was rebuilt
a dozen times. The estimate first seemed to gain nothing: the test checkpoint came from format 1, whose hash seed differs.

## What remains

Replay costs about 0.2 s per million writes, and the log may grow as large as the checkpoint, so a restart just
before a checkpoint still exceeds 2 s. Decoding and hashing are a fifth of the remaining time and could move to the reading thread.

A later measurement, with the files evicted from the page cache, again found no idle machine:

| Data | Three cores, load average 10 to 35, s | Six cores, load average 60, s | The loading thread's CPU time in the latter, s |
|---|---|---|---|
| A checkpoint of 1.1 million 1,000-byte values, and 0.56 GB of log files | 3.0, 2.3, 2.6 | 1.1, 2.0, 2.0 | 0.7 |
| 8 million logged 80-byte values (0.91 GB in memory), and no checkpoint | 5.2, 4.6, 4.9 | 4.3, 4.0, 4.0 | 3.9 to 4.0 |

The second row is bound by the CPU, at 0.5 s per million new keys. Log bytes that grow the data count a quarter, so a
new node can reach 1 GB before its first checkpoint.
