# Whole-cluster simulation

## Problem

Consensus, the restart rule and the handoff interact in ways that the tests of one layer do not reach.
The check had to be cheap enough for 100,000 seeds, and sound when outcomes are unknown.

## Checker options

| Option | Verdict |
|---|---|
| Search for a linearization | Exponential in the unknown outcomes, which are a fifth of all operations here |
| Compare with the nodes' own logs | Cheap, but trusts the code under test |
| Let every write append its ID to a key | The final value is the order. Linear time, and uses only replies. Chosen |

Expiry makes replies depend on a time that the client does not know. Holds therefore change only after
an ASSERT, so the state does not depend on it, and the checker gives each operation the earliest time
that explains its replies. A revived key is an operation for which no such time is left.

A seed costs about 0.13 CPU-seconds.

## What it found

| Seeds | Failure | Cause |
|---|---|---|
| 7 of the first 1,000 | Two owners of a slot, and one lost write | The target of a migration took its ownership from gossip before it had activated |
| 10 of the first 1,000 | A hold lived after its deadline | A new primary with one wrong clock in view set the shard time from it |
| 1 of 10,000 | The healed cluster refused a read | A stopping node won an election and then exited as the primary |
| 1 in two CPU-hours | A hold lived after its deadline | A delayed clock sample set a new primary's time; see shard-clock.md |

After these fixes, 100,000 fresh seeds passed.

## What it missed at first

- With the quorum round for reads removed, 3,000 seeds passed. With 40% writes, a cut-off primary has an
  uncommitted write within milliseconds, and every later read waits behind it. 15% of seeds now have one
  intermittent writer, and the bug is found after 250 to 1,600 seeds. A scripted test covers it too.
- Reporting an expiry without committing the time is still not found by 3,000 seeds. It needs a
  successor whose clock is behind by more than the failover takes. A scripted test covers it.
- An iteration takes no simulated time, so a clock read before `recv` looked correct. The 150 ms
  tolerance also hid a shard clock that lagged by the queueing delay. Tests on real processes found both.

## Blind spots

100,000 seeds passed on c155f7c while aimed inputs on real processes lost writes, moved the shard time and
stopped shards. The simulator lacked those faults, sent twenty commands, and asked for progress only after
every fault had ended.

With the new features, on the code before the fixes (e163035), seeds 1 to 200 of `--only`:

| Fault | Features | First seed | Failing | Violation |
|---|---|---|---|---|
| A scan continues on another process | `scan,kill-process` | 1 | 172 | Elements missed: `SCAN` 75, `SSCAN` 39, `ZSCAN` 35, `HSCAN` 23 |
| A monotonic clock steps | `single-fault,step-monotonic-clock` | 1 | 195 | A key expired early |
| Clocks slew | `single-fault,slew-clocks` | 1 | 141 | A key expired early, or lived too long |
| Clocks freeze | `single-fault,freeze-clocks` | 1 | 177 | A key lived too long |
| A wall clock is under 600 ms off | `skew-wall-clock,kill-process` | 4 | 17 | The shard time was over 100 ms late |
| A distant replica has a slow wall clock | `step-wall-clock,delay-links,kill-process,read-at-deadline` | 64 | 3 | It returned a key that the primary had reported as expired |
| Discarded nodes restart | `forced-recovery` | 1 | 103 | An acknowledged write was lost |
| A directory and its marker file are restored | now `recent-copy` | 1 | 27 of 30; seed 32 aborts | An acknowledged write was lost, or a slot had no owner |
| A node fails during a replacement | `single-fault,replace-node,fail-disk,kill-process` | 62 | 10 | No write for 2 s |
| The link between two primaries breaks | `single-fault,cut-shard-link` | 3 | 7 | No write to a slot for 1 s |
| Control | `single-fault,fail-disk,kill-process,old-disk` | | 0 | |

Only `SCAN` was known to lose keys. The three collection scans and the small wall clock error were new.

After the fixes, each fault is a seeded bug:

| Seeded bug | First failing seed | Features |
|---|---|---|
| `cursor-ignores-hash-seed` | 7 | Default |
| `time-trusts-a-clock-step` | 2 | Default |
| `time-trusts-a-clock-rate` | 29 | Default |
| `replica-ignores-message-delay` | 51 | Its own. 1,500 default seeds missed it |
| `discarded-node-serves-after-timeout` | 19 | Default |
| `old-copy-passes-for-restart` | 6 | Default |
| `replacement-removes-first` | 41 | Default |
| `handoff-without-relay` | 77 | Its own. 1,500 default seeds missed it |
| `stream-forwards-rename-blindly` | 40 | Default |
| `migration-drops-flush` | 15 | `flush`. About 570 default seeds missed it |
| `watch-survives-migration` | 23 | Default |

The marker now lives in shared memory, so the simulator assumes that a restored copy leaves it alone. Only
`test_recovery.py` shows that the assumption holds.

### Options

| Question | Option | Verdict |
|---|---|---|
| Replies of every command | Extend the independent model | A second implementation of 140 commands. The model stays for its twenty |
| | Replay on one production keyspace | Finds what undo, replication, streams and migration change, but no bug of a handler. Chosen |
| Arguments | Random words from the arity | Mostly syntax errors. Not built |
| | One template for each command, and a test that each command succeeds | Chosen |
| The time of a write whose reply was lost | Allow only absolute deadlines | Leaves out `EXPIRE`, `SETEX` and `PTTL` |
| | A script appends `TIME` to a second journal | Chosen |
| A late replica read | Compare random reads with the `TIME` replies before them | Built; 0 of 200 seeds, though with two-way delays only. Removed |
| | A probe at each deadline, and one-way delays | 3 of 200. Chosen |
| Liveness bound | 2.5 s | The longest outage of 1,000 seeds was 1.55 s, so it became 2 s. A blocked event loop takes up to 2.8 s |

### What it found in the fixes

| Failure | Outcome |
|---|---|
| With one member down and another restarted, a primary with two fast clocks moved the time forward by up to 318 ms | Fixed. My first diagnosis, that the primary dragged its follower's count along, was wrong |
| After a stalled event loop a replica called its correct clock faulty, and a later step of the primary's clocks moved the time by 275 ms | Fixed |
| A primary with both clocks at half rate was 105 ms late before it handed over | A limit. `slow-both-clocks` has a wider tolerance; 8.3% keeps 100 ms |
| A monotonic clock at 1.5 times the rate, behind round trips of 90 to 190 ms, put the time just over 100 ms ahead | A limit: a sample is only as exact as its round trip |

Three failures were the scenario's own. A backlog of 8 KiB and one large write sent a healthy replica a
snapshot, so a stalled disk on the primary was a second fault and stopped the shard for 3 s; `single-fault` now
keeps the backlog above the uncommitted log, as the defaults do. Version 1 nodes have no relay and no clock
count. And clock faults that accumulated on one node made both of its clocks slow, so each now replaces the last.

## Details as of 0.4.0: deterministic simulation

`slotkv-simulate` runs whole clusters of the production event loop, `Node`, common log and `DataDirectory` in one
thread, over a simulated network, disks and clocks. A seed and the flags determine everything, so a failure
replays exactly on the same build. `make test` runs 500 fixed seeds.

```sh
build/release/bin/slotkv-simulate --seed 1000000 --count 10000
build/release/bin/slotkv-simulate --seed 42 --log                # faults and the nodes' log lines
build/release/bin/slotkv-simulate --count 500 --with upgrade     # in every seed; also --without
build/release/bin/slotkv-simulate --count 500 --only single-fault,replace-node,fail-disk
```

A seed picks one to three shards, the durability mode, small buffer limits and a subset of the *features*
below. For 8 simulated seconds, clients pipeline commands, transactions and scripts over all five types and
short holds, while an operator starts migrations, failovers and checkpoints.

| Activity | What runs |
|---|---|
| `all-commands` | Every data command of the command table, `WATCH`, values of up to 80 KiB and collections of hundreds of elements. Flushes roll back |
| `flush` | The same alone, with flushes that commit |
| `import`, `manual-move` | Imports that reconnect, repeat, abort or are abandoned; `CLUSTER SETSLOT` in any order |
| `scan` | `SCAN`, `CLUSTERSCAN`, `HSCAN`, `SSCAN` and `ZSCAN`, continued on other nodes |
| `tracking` | Client-side caches on every node and on a proxy. No value stays cached for 2 s (5.5 s with `READONLY`) after a later write is acknowledged, and all are right in the end |
| `pubsub` | A subscriber on every node and on a proxy. Under all faults, each gets the committed messages in order without a gap, or is closed. No message precedes its subscription, and no renewed hold is announced |
| `proxy` | Two of the three data clients use the production proxy, which is restarted and loses links. The checks are the same, and its `KEYS` must cover each slot once |
| `queue` | Workers in `BLMOVE` and `BLPOP`, also through the proxy. No job is delivered twice, taken by a request that has failed or timed out, or lost unless a pop's outcome is unknown, and no worker stays blocked beside one |
| `cross-shard` | Transactions, scripts and `MGET` over two or three shards, through two more proxies that fail. They contend, watch, fail on purpose, rename across shards, renew short holds, are pipelined and follow `READONLY`. They must be atomic and strictly serializable, and leave no lock or outbox record |
| `read-at-deadline` | Reads on every node just after a key has expired |
| `low-memory` | A `maxmemory` that the workload reaches |
| `slot-group` | A stored slot group, which no transfer may split |
| `repair` | One spare or more, which any shard claims after a delay of 1 s. With `step-wall-clock`, one may have a wrong clock. Each shard must end with three voters. Only `--with` combines it with `replace-node` or `forced-recovery` |
| `replace-node` | One replacement in each shard, by an operator that may die after any command |
| `upgrade` | Shards start at format version 3 and upgrade node by node |
| `shared-servers` | In 60% of the seeds, each host has one node of each of two or three shards, with common power, clocks and disk. Sometimes only one or two hosts hold all nodes. They start in one server, and can move to a second or run alone. Most of these seeds export entries far earlier than a real server. Every fault of a process or a host then affects all its nodes, which restart at different times |

| Part | Faults |
|---|---|
| Process | `kill-process`, also in the middle of a disk request; `stop-process`, `pause-process`, `stall-event-loop`; `slow-host`, whose disk or CPU is slow for random intervals |
| Network | `cut-member-link`, `cut-shard-link`, `isolate-node`, `cut-random-links` and `delay-links`, each one-way or two-way; `degrade-network`, which loses, duplicates and reorders |
| Disk | `cut-power` and `cut-all-power`, with lost and torn writes; `old-disk`, `empty-disk`, `corrupt-disk`, `fail-disk`, `stall-disk`; `recent-copy`, restored while one peer lags and the other is paused; `change-address`; `reboot-beside-dead-peer`, after which that disk may return; `reset-beside-dead-peer`, two power losses in either order, under the liveness check too |
| Shared server | `move-node`, after a clean stop; `move-crashed-nodes`, which read the log of their former server; `stop-server`; `kill-during-disk-task`, of any kind of task, and `kill-during-load`, also by a power loss; `saturate-cpu`; `break-server-link`, a disconnect for every pair of nodes of two servers |
| Common log | `fail-common-log`, `fail-host-disk`; `stall-disk-tasks`, of one kind; `old-common-log`, `empty-common-log`, `corrupt-common-log` and `old-host-disk`, with or without the markers, while one peer lags and the other is paused; `old-stopped-node`, whose directory is replaced while its server runs |
| Clocks of one node in each shard | `step-wall-clock` and `step-monotonic-clock`, by up to an hour; `skew-wall-clock`, by up to 600 ms; `slew-clocks` and `slow-both-clocks`, by 8.3% or 50%; `freeze-clocks` |
| Repair | `forced-recovery`: two nodes die and the third, which holds every acknowledged write, is recovered, and the real planner assigns the slots beside running migrations. `tests/unit/node/lagging_survivor_test.cpp` does that under writes, with survivors that lag or have an uncommitted suffix, and requires every acknowledged write of any surviving copy. The two restart behind a partition, and later rejoin empty |

### Checks

| Subject | Check |
|---|---|
| P1 to P7 | Each write appends its ID to a journal key, so the final journal gives the order of all applied writes. The checker replays them on an independent model and compares every reply |
| Every command | `all-commands` also journals each write's time. Its replies and final values must equal those of a replay on one keyspace without faults. A watched key must not change before a successful `EXEC`. Random draws, `DUMP`, `DBSIZE` and `MEMORY USAGE` are compared only by reply type and length. A new command fails a test until it has a row in `tests/simulation/command_templates.cpp` |
| Time | `TIME` on a primary and every expiry are within 100 ms of true time. An expired key is never live again, and no replica returns it 25 ms after its primary has reported it expired |
| Durability | At each start, a node loads every entry, checkpoint, term and vote that its disk has acknowledged, and its disk does not count as damaged, unless a fault has destroyed data there. Even then, a disk that has lost any of those never counts as verified. The peers would otherwise repair such a loss, and hide it from the other checks |
| Scans | An iteration returns every element that existed throughout |
| Recovery | Within 40 s after the faults stop, each slot has one owner, all maps agree, a shard's copies are equal, counters equal a recount, all staging is freed, and each `REPLACEMEMBER` has finished |
| Liveness | With `single-fault`, faults come one at a time and last for up to 7 s, while a client writes to each shard and to the moving slots. No slot may go without an acknowledged write for longer than the bound below |

| The one fault | Liveness bound |
|---|---|
| A link between shards | 1 s |
| A link within a shard; a node's process, disk, clocks or links; one host, server or common log | 2 s |
| A blocked event loop | 4 s |
| A slow command on a primary | Its duration and 1 s |

The time tolerance is wider where the nodes cannot know the time, only in that shard and until 250 ms after the conditions end:

| Conditions | Added tolerance |
|---|---|
| Both clocks of the primary run below 60% of the true rate | 450 ms late |
| Both clocks of a replica run below 80%, and heartbeats are overdue | For replica reads, the time that those clocks have lost |
| A wrong clock, and `delay-links` between the primary and a member | The one-way delay, either way |
| The same with a wrong rate | The round trip, either way |

A simulated node of version 3 runs the present code, writes that version and drops later messages. `tests/faults/test_upgrade.py`
runs the real 0.3.0, and `tests/integration/test_stored_formats.py` opens the frozen clusters of each release.
`slotkv shard recreate`,
backups, the marker's shared memory and the peer transport are tested only outside these scenarios. A simulated disk task is atomic, so
the scenarios find no data race between disk threads. No seed combines `flush` with `cross-shard`, `import`, `scan`, `pubsub`, `tracking` or
`read-at-deadline`, `low-memory` with `scan` or `single-fault`, or `forced-recovery` with `replace-node`.

`tests/unit/node/shared_server_test.cpp` has scripted simulations of servers with three nodes: a slow command delays the other shards but causes
no election, an idle, isolated or stopped node does not pin the log, and a crash or a corrupt log is one fault in each shard.

On build 276b084, all 1,000 seeds from 930,011,000 pass with `shared-servers`. One of the 1,500 from 930,012,000 fails, with
a bug that has since been fixed.

### Seeded bugs

`make seeded-bugs` seeds one bug at a time:

| Seeded bug | Caught as |
|---|---|
| Keep the tracked keys of a moved slot, or of a closed channel | A client cached a stale value |
| Resume a feed at its end | A subscriber stayed connected across a gap |
| Accept a repeated response of a feed | A subscriber received a duplicate |
| Acknowledge without a replica | P1: an acknowledged write was lost |
| Acknowledge without a sync | A slot has no owner |
| Read without a quorum round | A scripted simulation test; not by 3,000 random seeds |
| Answer `MOVED` for a write that may still commit | P2: a refused write was applied |
| No undo for a failed transaction | P2: a refused write was applied |
| Replica read without the barrier | P3: a key was live after its deadline |
| Replica listing without the barrier | P3: an unowned key was listed |
| Replica scan ignores the deadlines of its keys | A scripted simulation test |
| Read index without a quorum | A scripted replication test |
| Vote before catching up | P1: an acknowledged write was lost |
| Send a handoff decision before it commits | A slot has no owner |
| Vote for a shorter log | A slot has no owner |
| Import staging is not freed | Memory remains after the last job |
| A key uses the previous key's slot | Storage invariant |
| A snapshot drops later writes | Replay invariant |
| A copier forwards `RENAME` like any other write | P2: a reply differs from the reference |
| A migration drops `FLUSHALL` | P2: a reply differs from the reference |
| A watch survives its slot's migration | P2: `EXEC` succeeded after a change |
| A waiter misses its slot's migration | Workers stay blocked beside jobs |
| A proxy repeats a blocking pop that may have run | A `BLMOVE` took two jobs |
| A decider ignores an abort, a deleted abort or a later value of a shared key (three bugs) | Cross-shard: a transaction was applied in part, or no serial order fits |
| A command or a handoff ignores a lock (two bugs) | Cross-shard: a transaction is lost |
| A read's validation ignores a change or a lock (two bugs) | Cross-shard: no serial order fits |
| A participant never asks for a late outcome | A prepare remains |
| A cursor ignores the hash seed | A scan missed elements |
| A primary trusts a step or the rate of its own clock (two bugs) | The shard time is off |
| A replica's time ignores the message delay | P3: a replica returned an expired key |
| A discarded node serves after a timeout | P1: an acknowledged write was lost |
| An old copy passes for a process restart | A slot has no owner |
| The log drops needed writes, activates an outdated export, ignores lost writes, or gives an old directory the writes of a later state (four bugs) | Scripted tests of the log |
| A shared log of 0.3.0 is trusted although it is missing, old or without a marker (three bugs) | Scripted tests of the log |
| A proxy resends a write | P2: a write was applied twice, or although refused |
| A proxy drops a read position, or overtakes a moved request (two bugs) | P4: the connection had seen a newer version |
| A proxy ignores a lost watch | P2: `EXEC` succeeded after a change |
| A proxy keeps a shard's position over a migration, or retries an overtaken read (two bugs) | Scripted proxy tests; not by 600 random seeds |
| A replacement first takes the old voter's vote | Liveness |
| A repair first removes the dead voter | A shard ends with two voters |
| A clean stop is confirmed twice | A scripted replication test |
| No relay around a broken link | Liveness |
| Report an expiry without committing the time | A scripted simulation test; not by 3,000 random seeds |
