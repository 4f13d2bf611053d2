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
