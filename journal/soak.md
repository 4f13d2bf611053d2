# The soak test

Flat memory can only be shown over a bounded data set, but the on-sale adds seats and orders for as
long as it runs, and the generator's own memory grows with them.

| Option | Verdict |
|---|---|
| `FLUSHALL` between runs | It drops whole tables, and with them whatever leaked inside |
| A generator that recycles seats | Its checks rely on a sold seat staying sold |
| Rounds whose keys expire or are deleted one by one | Chosen. Each round has a complete audit, and ends in the same logical state |

Rounds could hide a leak that a disconnect frees, so one connection to each node stays open and busy
throughout. Because the settled state repeats, `used_memory_dataset` repeats within about 60 KB of 17 MB.

## Runs

Each lasted 25 minutes, on cores that other work kept overloaded.

| Run | Requests | On-sale migrations | Kills | Violations | Growth check |
|---|---|---|---|---|---|
| 1 | 56 million | 2,495 | 11 | 0 | Failed: one data directory's peak rose from 338 to 462 MB |
| 2 | 58 million | 2,870 | 12 | 0 | Passed |
| 3, with `KEYS` in the recorder | 61 million | 3,291 | 12 | 0 | Passed |

The failure was a single step in the second after a restart, of three files. The next checkpoint took
back half of it, and the five other directories' peaks moved by at most 6 MB. Released segments are
kept for reuse, so a peak records the worst moment so far and says little about a trend. The check now
compares medians, allowing three segments instead of 48 MiB, and limits the peak in absolute terms.
One leaked checkpoint in each cycle would add about 300 MB between the windows of an hour.

Two other findings of run 1 changed the metrics:

- `used_memory` rose by 0.8 MB in each round, for eight rounds. This was the Lua heap, which keeps
  compiled scripts until it exceeds 8 MiB and is discarded. It is now checked separately.
- Settled RSS varies by 10 MB between rounds, and `used_memory` omits untracked allocations, so neither
  would show a small heap leak. `INFO` gained jemalloc's `allocator_allocated`, whose medians differed
  by -0.8 to +0.3 MB in run 2.

An hour on `2df0a55` also overwrote and read a 20 KB string in each background transaction, because replies
now refer to such strings. It passed, and [testing.md](#details-as-of-040-soak) has its figures.

## Not covered

A leak of under 2 MiB in 20 minutes, TLS, the metrics endpoint, `--durability replicated`, stored values
over 20 KB, membership changes, and backups.

## Details as of 0.4.0: soak

`make soak` keeps two shards at default settings under load for an hour. It needs about three cores,
3 GB of disk and 27 MB/s of writes. Samples go to `samples.jsonl` under `build/soak`, and the nodes'
data to `TMPDIR`. Each round of about a minute has these steps:

1. An on-sale of 50,000 operations/s and the history recorder run for 50 s. Both migrate slots, and
   commit and abort imports. Another 200 import connections disconnect without committing.
2. Meanwhile, both shards transfer leadership. In every second round one node is killed, and half of
   the time it returns with an empty disk. Two nodes of each shard are never restarted.
3. Both checkers must report no violation. The round's holds then expire, its other keys are deleted
   one by one, and the slots return to their first owners. The cluster is now *settled*, with the
   same 200,000 keys as after every round.

Throughout, one long-lived connection to each node runs `WATCH` transactions on collections and a
20 KB string, and scripts that never repeat, and up to 120 connections per second close in the middle of a transaction.

The first third of the rounds is a warm-up, which fills the log, the script cache and the job history.
So runs of less than 25 minutes can report false growth. The soak fails if, on any node, the last third
exceeds the second by more than this:

| Metric | Statistic | Allowed increase |
|---|---|---|
| RSS | Median, and settled median | 8 MiB; never above 384 MiB |
| `allocator_allocated` without Lua | Settled median | 2 MiB |
| `used_memory` without Lua | Settled median | 1 MiB |
| `used_memory_lua` | Peak | 4 MiB |
| `used_memory_dataset` | Settled median | 256 KiB |
| Sockets; other descriptors; threads | Settled median | 3; 1; 0 |
| Data directory | Median | 100 MiB and 3 files; never above 768 MiB |
| Standard error, which gets a line for each transfer and election | Bytes per second | 256 |

An hour of 61 rounds and 152 million on-sale operations had no violation. Median RSS changed by -0.6 to
1.3 MB of 85, settled `used_memory` by 5 KB, and the data directories by -1 to 29 MB of about 400.

The first four rows compare only the nodes that were never restarted. `make test` runs six rounds of
3 s, and compares only `used_memory_dataset`, descriptors and threads.
