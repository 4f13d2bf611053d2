# Review of warnings, caveats and limits

The README, the manual, the options of the server and the CLI, the log warnings and the packaged
configuration were read for anything that can give a wrong result, a loss or a leak under default
settings. Sentences that began with "make sure" or "must never" hid the worst faults.

## Repairs

| Fault | How it showed | Fix |
|---|---|---|
| Two members that `shard recover` had dropped were started again. The survivor's replies taught them its term, they elected a leader above it, and the survivor followed | A write acknowledged after the recovery had its old value again 6 s later | Votes and appends of non-members from before the forced term are not answered |
| Those members, or a recreated shard, acknowledged writes before they heard from any other node | `OK` in all three cases of `test_fencing.py` | A restarted node fetches its shard's record before it serves |
| A survivor that had missed a handoff kept serving the slot beside its new owner. The manual named only the opposite direction | By reading, then in `test_fencing.py` | A recovered primary repeats the handoff from the cluster map |
| Both commands took a connection timeout for a stopped process | By reading | Only a refused connection counts, unless `--fenced` is given |

| Option against a second owner | Verdict |
|---|---|
| A lease from the other shards | Complete, but every shard would then depend on the others and on clocks |
| Replacements must run at the old addresses | Complete, but a destroyed host's address is often gone |
| **Refuse on silence, and check once after a restart** | No cost while serving. The check times out, so that a shard can restart alone |

Only the last was built. Two owners remain possible if `--fenced` is untrue, if a firewall rejects the
CLI's connections to running members, or if discarded nodes are started behind a partition. A node
that restarts beside a dead member in a cluster of one shard holds requests for up to 1 s.

## Imports

| Fault | Fix |
|---|---|
| `--follow` over keys of an unrecognized earlier run exited with status 0 and stale keys. `--replace` did not help against deletions | The histories must prove that no other run has filled a populated slot |
| Finished slots were skipped after `FLUSHALL`, or after their shard was recreated with `--reserve` | They are imported again |
| A second restore of a backup with `--replace` replaced nothing, with status 0 | It fails and names `--restart` |
| The fallback to `SCAN` could split transactions, with only a warning | It fails if the source's write counters changed |
| 1,000 aborted jobs evicted a committed one. A repeated `COMMIT` then got `ERR`, which means "not applied" | Separate limits, and `UNKNOWN` |
| `SETSLOT IMPORTING`, `MIGRATING` and `NODE` moved a reserved slot, and the target accepted `SET NX` on it. | Refused at the source |

Refusing every populated slot for `--follow` would be simpler, but importing into serving slots is the
main use. A marker that migrates with each slot would be exact, but needs a new format. With the
histories, a long-lived cluster can be refused wrongly, and then needs `--merge`.

## Resident memory

The excess was proportional to `maxmemory`. The highest RSS of three nodes in each phase of
`benchmarks/fragmentation.py`, in MiB, from one run each:

| Data | Version | 500 B values | 1,500 B | 20,000 B | 3,000 B |
|---|---|---|---|---|---|
| 240 | Before | 269 | 296 | 322 | 371 |
| 240 | After | 272 | 304 | 327 | 345 |
| 1,008 | Before | 1,056 | 1,056 | 1,211 | 1,299 |
| 1,008 | Before, with `dirty_decay_ms:0` (primary only) | 1,040 | 1,045 | 1,197 | 1,071 |
| 1,008 | After | 1,052 | 1,065 | 1,132 | 1,132 |

- jemalloc kept the boundary pages of freed values for 10 s.
- Each value of 16 KiB or more touched an extra page. The first guess was a checkpoint's backlog, but
  the excess stayed on an idle node. Debian's jemalloc 5.3.0 rejects `cache_oblivious:false`, and
  had said so on standard error at every start.
- Slab tails, up to 9% of a slab, were counted nowhere.

Blocks over 10 KiB now come from `PageAllocator`, which keeps at most 32 MiB of free blocks resident,
and tails count as unmovable. Charging jemalloc's classes and padding instead would have cost a fifth
of the capacity for 16 KiB values. The price is that a free block serves only its own class. CPU time
of three nodes for one overwriting `SET`, in microseconds, from three alternating runs on tmpfs:

| Value | jemalloc | `PageAllocator` |
|---|---|---|
| 16 KiB | 130-135 | 130-138 |
| 100 KB | 451-475 | 465-480 |
| 1 MB | 4,113-4,194 | 4,225-4,557 |
| Log-uniform, 16 KiB to 1 MB | 1,328-1,421 | 1,561-1,627 |

A hold over all 16,384 slots takes 79.7, 75.6 and 72.4 resident bytes at 0.5, 1 and 2 million keys, of
which 71.0, 69.9 and 69.2 are accounted. The difference, 4 to 6 MB, is mostly a fixed cost. It was left,
so the target of 75 is still missed at a million keys.

## Backups

RDB cannot amend a key, so the stream is spooled and then replayed in parts. Parts by slot would not
divide one large hash tag, so they are by key hash. For 1 GB on one shard, in three alternating runs:

| | Time, s | CPU time, s | Peak memory, MiB |
|---|---|---|---|
| Whole shard in memory | 6.0-7.4 | 4.3-5.7 | 1,040 |
| Spooled | 7.5-8.4 | 5.7-6.6 | 21 |

## Configuration and users files

Of 30 generated variants of a configuration file and 27 of a users file, none was misread. Each
rejection names the file, and the line if one is at fault. A comment inside quotes is part of the
value, as it should be. Reading the parser showed that `name = role "password"` made the quotes part of
the password, which is now an error.

## Left as it is

| Caveat | Reason |
|---|---|
| Without `--follow`, the target's keys win, and repeating a finished import copies no later write | The specified merge policy. Copying again would revive keys that clients have deleted |
| `BEGIN` with an ID from over 1,000 commits ago opens a new job | Any bounded history forgets. The CLI's IDs are random |
| The old cluster accepts writes once the pause ends | Only its operator can stop it for good |
| Two old disks, or two wrong clocks, in one shard | Beyond one fault for each shard |
| A handoff can expire the target's keys up to 1 s early | The alternative revives expired keys |
| A `SCAN` cursor has no meaning on another node | `CLUSTERSCAN` is for that |
| Quarantined files and markers are never deleted | The former may be the only copy. A marker takes one page until a reboot |
