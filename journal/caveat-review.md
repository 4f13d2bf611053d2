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
CLI's connections to running members, or if discarded nodes are first started behind a partition. A node
that restarts beside a dead member in a cluster of one shard holds requests for up to 1 s.

A second reading found more ways to a second owner:

| Fault | Fix |
|---|---|
| Without a quorum, a node could not log that it was discarded, and forgot it at a restart | It stores the record or tombstone in the hard state's opaque field, so no format changes. It then sends no Raft message |
| A restarted node asked only two shards and its gossip neighbors | It also asks its own members, and after the timeout every shard in turn |
| `shard recover` and `replace-node --new` accepted a discarded node | Both refuse it |

The first version also stopped the nodes of `remove-shard`, which failed a test of that command. Their log
already shows that they have no slots. Refusing to serve until another shard answers would close the last
case, but then no shard could restart while it is alone.

## Imports

| Fault | Fix |
|---|---|
| `--follow` over keys of an unrecognized earlier run exited with status 0 and stale keys. `--replace` did not help against deletions | The histories must prove that no other run has filled a populated slot |
| Finished slots were skipped after `FLUSHALL`, or after their shard was recreated with `--reserve` | They are imported again |
| A second restore of a backup with `--replace` replaced nothing, with status 0 | It fails and names `--restart` |
| Repeating any finished import without `--follow` copied nothing, with status 0 | The same. Copying again by default would revive keys that clients have deleted |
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

## Retries

Attempts on a failing disk, in `snapshot_test.cpp`:

| Operation | Constant delay | Exponential backoff |
|---|---|---|
| Snapshots from the primary, in 15 s | 151 | 9 |
| Snapshots from a peer while there is no primary, in 15 s | 150 | 9 |
| Checkpoints, in 60 s | 60 | 7 |
| Log writes, in 60 s | 595 | 78 |

The cost is a later recovery once the disk works: up to 0.8 s for the log and 5 s for a snapshot. Peer
connections, votes, transfer messages and the CLI already backed off. Heartbeats and probes are small, and
keep their intervals.

## Slow commands

`cjson.decode` read no clock while it found existing strings. A decoder of our own would have to match
cjson's errors, and Debian's archive has no hook, so the linker wraps `lua_pushlstring`. The first test
passed without the fix, because the reply is the same timeout error, only later. It now uses a fake clock.

Milliseconds for which a node is blocked, on eight cores and tmpfs. The `DBSIZE` rows are one run each, and
the others two runs at a million keys and four at 10 million:

| Command | 1 million keys | 10 million |
|---|---|---|
| First `DBSIZE` on the primary, polled during a restart after all keys have expired | 19 | 170 |
| The same on the replicas | 0 and 11 | 90 and 178 |
| First `DBSIZE` 0.5 s after the restart | | under 0.1 |
| First `KEYS a*` or `RANDOMKEY MATCH b*`, without a match | 16-25 | 159-235 |
| First `KEYS *rare*` | 29-36 | 299-430 |
| Second `KEYS a*` | 0.4-0.5 | 0.4-0.8 |

Neither was changed. The restarts themselves took 1.2 and 12 s, and marking before serving would only add the
same wait to every restart. A pattern's first use must read every key at one instant
([pattern-index.md](pattern-index.md)).

## Left as it was by the first review

| Caveat | Reason |
|---|---|
| Without `--follow` or `--replace`, the target's keys win, also those of an older file of the same source | The specified merge policy. Refusing them would also refuse one file for each source shard in turn |
| A resumed import has the slots of each run as of that run | Only `--follow` promises later writes |
| `BEGIN` with an ID from over 1,000 commits ago opens a new job | Any bounded history forgets. The CLI's IDs are random |
| The old cluster accepts writes once the pause ends | Only its operator can stop it for good |
| Two old disks, or two wrong clocks, in one shard | Beyond one fault for each shard |
| A handoff can expire the target's keys up to 1 s early | The alternative revives expired keys |
| A `SCAN` cursor has no meaning on another node | `CLUSTERSCAN` is for that |
| Quarantined files and markers are never deleted | The former may be the only copy. A marker takes one page until a reboot |

## Acceptance of format version 2

A language model that had written none of the fixes tried the known failing inputs or variants of them, and others
of each kind, on clusters from `slotkv local start`. Settings were the defaults, except `maxmemory` and the slow
log's threshold. Each input ran once, between commits 88cb65f and 2a488f5, on four cores of an overloaded machine,
so times are pessimistic. Most ran again at fc06967, with the same outcomes. *Under load* means beside a checked on-sale of 25,000 to 30,000 operations/s.

### Faults found

The first two were stated in the manual as conditions.

| Input | Got | Fix |
|---|---|---|
| Commit an import of slots 0-1, migrate slot 1, and repeat the job for slot 1 on its new owner | It overwrote a later write | [Every owner remembers the ID](import-retries.md) |
| `SAVE` two Valkey nodes, with one `MIGRATE` between the saves, and import both files | That key was missing, with status 0 and no warning | Files of cluster nodes with different keys in one slot are refused |
| Kill an agent | Neither `cluster check` nor an alert mentioned it | A warning and `SlotkvAgentDown` |

### Inputs

| Input | Expected | Measured |
|---|---|---|
| Files saved during an atomic migration of a hash of 1,000,000 fields, in both orders | All fields | All |
| An AOF of 10,000 random writes with a rewrite; `--follow` of 5,000; Valkey 9.1, Redis 8.8 and 7.0 | Equal values and deadlines | Equal |
| An AOF's base file, in its directory; copied out | The last value; a refusal | As expected |
| Commands and scripts on the source after the pause has ended | Refused until `unfence` | `NOREPLICAS` |
| An imported key exists on the target | Counted and named | Both |
| Six backups of causal writes to three shards: four under load with migrations, two with a primary restart | One cut; stall under 20 ms | One cut each. Beside continuous backups, `SET` had a p99 of 12 ms and a maximum of 29 |
| Back up six fields of 64 MiB; back up and restore five such list items | Succeeds | Succeeds |
| `SCAN` on alternating members, with growth and emptied disks; `HSCAN` across migrations, `RESTORE` and `COPY`; `CLUSTERSCAN` across migrations | 10,000 of 10,000 | All |
| Under load, the primary's clocks step an hour either way, freeze, or run at 0.917, 1.015, 1.083 or 5 times the rate | Expiry within 100 ms | -6 to 21 ms, but -78 and -107 ms at five times the rate |
| Failover to a replica whose monotonic clock has jumped an hour; a 45 s hold at 1.083, with a replica killed | The same | -7 ms |
| A restarted replica 10 s behind, at 0.9 of the rate and 120 ms of delay | No expired key | 0 in 15 reads |
| Discarded nodes restart repeatedly behind a partition, with one and two shards | Nothing served | Nothing |
| Restore a primary's directory and marker directory, copied while paused, while stopped, or under load with its shared log. One replica lags and the other is paused | No loss | `CLUSTERDOWN` until it resumes, then the new value |
| `replace-node` under load while the third member's disk is full; it is paused; the CLI and the primary are killed | Serves throughout | Stalls of 35, 29 and 57 ms |
| Handoffs while TCP resets every connection between the primaries; after 3% of the reads; after 25% | Resolved in 1 s | Writes stall for 0.11, 0.13 and 0.25 s. Whole 5 MB jobs take up to 0.5, 0.3 and 5.3 s |
| An import fragments hashes beside served writes, at 128 MiB | Only the import is refused | `IMPORTFULL`; RSS 127 MiB |
| At 64 MiB, large transactions of `EXPIRE`, `GETEX`, `HINCRBY`, `COPY`, `RENAME` and `SETRANGE` | Bounded | `OOM`; RSS 142 to 253 MiB |
| `RENAME`, `RENAMENX`, `SMOVE` and a script add long names to a full 16 MiB shard | `OOM` | `OOM`; RSS 38 MiB |
| Raise `maxmemory` while a replica is dead, paused or isolated | Writes resume | After 2.0 s, and at once after a failover |
| A wall clock is off by an hour either way or by 0.8 s; a monotonic clock by 10% | `check` fails, then passes | Both, naming only that node |
| A checkpoint on a full disk; under load, a full or stalled disk of either role; a slot left `MIGRATING` | `check` fails | Fails, with the cause |
| A `monitor` reads the slow log after 16 kinds of request | No values | None, except an argument in a key's position |
| Repeat an import after 1,005 others, a restart and migrations | Refused | Refused |
| `valkey-cli -c` with eight commands and scripts over two shards, on nine nodes | No redirect loop | `CROSSSLOT` |
| `check` with a stopped seed, `MIGRATE` from Redis, RDB 2 to 4, Redis 6.2, `AGGREGATE COUNT`, `FUNCTION FLUSH` | Work | Work |
| A space after the secret; a FIFO as `--pid-file`; an unknown command in a script | The cause is named | Named |
| `PING` beside pipelines of `SINTERCARD`, `LCS`, `EVAL` or `SUNIONSTORE` | 5 ms | p99 0.9 to 4.8 ms, maximum 11 |
| `GET` beside 50 slow readers of 4 MB strings; lists | 20 ms | p99 1 and 21 ms, but maxima of 185 and 124 |
| Checkpoint, backup, snapshot and migration of 1.8 million elements, under load | | 0.7, 2.2, 1.9 and 4.1 s |
| The same beside four `ZUNIONSTORE` of 20,000; two of 300,000; `RENAME` of 1,000,000 | Three times as long | At most 1.8; 2.8; 2.1 times. Checkouts stall for 0.5; **5.4**; 0.2 s |
| Repeat `ZUNIONSTORE`, `COPY` and `ZRANGESTORE` of 100,000 members | Bounded garbage | RSS 117 MiB |
| Checkpoint a list and a hash of 1,000 elements with 65,000-byte names | Linear | 356 KB |
| 5,000 clients in `WAIT` or `WAITAOF` | Idle | 1% of a core |
| `WATCH` of a million keys; `DUMP` and `HGETALL` of 384 MiB | Refused before the cost | `OOM`, with 31 MiB more peak RSS; refused in under 1 ms with none |
| `SCAN` with a hash tag, also after a literal prefix | One call | One |
| A transaction of 100,000 `LCS`, also with SIGTERM | Rolled back | After 5.0 s; exit after 4.8 s |
| Delete 95% of a hash or sorted set that fills the shard | Reusable | 96 of 96 MiB |
| Kill all processes under load. Restart with or without agents or markers, or with one shared log deleted or old | No loss | None |
| The same with two or three shared logs deleted, all old or truncated, or without `agent-dir` | No silent loss | The shards wait and say why |

The 5.4 s stall needs no copy. Two clients that repeat a write of 200 ms make the on-sale's backlog grow by
about a second each second: to 4.2 s after 4 s, against 2.3 s with the previous release. With one such client, or
with writes of 100,000 members, stalls stay under 0.8 s. The first guess was that `WorkScheduler` forgives a deferred
connection's debt once any other has run alone for 10 ms. Restricting that to the same connection changed nothing
(4.4 s). The likelier cause, not verified, is that a commit takes several iterations, each with a slow command, so
that the generator reaches its 4,096 requests in flight.

### Caveats that can still give a wrong result by default

| Caveat | Reproduced | Why it remains |
|---|---|---|
| A key-by-key migration finishes a slot between the saves of two source files. Keys are missing, with status 0 | | The files look like those of a cluster without these keys |
| A source node without a writable configuration file restarts, or an unreachable source replica is promoted. It accepts writes after the cut-over | | The CLI cannot store a fence there. It warns where it can tell |
| The target's key wins over an imported one, with status 0 | Yes | The specified policy. The keys are counted and sampled |
| After `shard recover`, the survivor's disk is emptied and both discarded nodes start | They acknowledge writes | It looks like a power loss with one lost disk |
| Two old disks after a reboot; three former members that meet | | The same |
| Both clocks of one member run slow while another is down | A 15 s hold ended 1.35 s late at a rate of 0.917 | Two faults, and two members cannot tell which is right |
| Two wrong wall clocks; a paused machine's primary, by an election timeout | | No second witness |
| A `SCAN` continues across a change of the cluster secret, which 1 cursor in 128 does not detect | | Cursors stay below 2^53 |
| A script's error code of up to 32 capital letters appears in `INFO` and the metrics, even if it is a stored value | Yes | Applications count their own error codes there |

Two conditions give no wrong result but pass `cluster check` without a warning: a shared log that cannot be written
(by reading), and a returning member whose smaller `maxmemory` makes its shard answer `OOM`.
