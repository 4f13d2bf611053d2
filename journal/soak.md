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
now refer to such strings. It passed, and [testing.md](../docs/internals/testing.md#soak) has its figures.

## Not covered

A leak of under 2 MiB in 20 minutes, TLS, the metrics endpoint, `--durability replicated`, stored values
over 20 KB, membership changes, and backups.
