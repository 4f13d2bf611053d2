# Checking the guarantees from outside

## Problem

Scripted tests cover the interleavings that their author imagined. The guarantees are about all
histories: multi-key transactions, stale replica reads, keys that vanish with time, and writes whose
outcome the client never learns. The checker was written from the guarantees, and shares no code
with the server or the load generator.

## Options

| Option | Verdict |
|---|---|
| Search for a linearization | Not built. The search is exponential in concurrent and unknown operations, and multi-key transactions prevent splitting it by key |
| Append-only lists, whose reads reveal the write order | Not built. Replies grow with the run, and expiry erases the evidence |
| A version counter and last-writer ID beside each hold | Chosen. Replies have constant size and reveal the write order, so one cycle search does the job: 1.0 s for 9,800 operations in Python, on a loaded machine |

Two reductions kept it small. The end of a hold is an event between two versions, so a hold that
reappears is a cycle and needs no clock. An import is one write of many new registers, so its
atomicity needs no code of its own.

For link faults, network namespaces with nftables would need privileges or user namespaces, and a
proxy at the announced address would also carry client traffic and could not tell who is sending. A
preloaded `connect` that encodes the sender in a loopback address has neither problem.

## Seeded bugs

Ten bugs were put into the server, one at a time, and a short fault scenario was run on each.

| Bug | Scenario | Caught by |
|---|---|---|
| Commit without a replica | kill | `lost_write` (12), `order_cycle` |
| No undo after a failed command | pause | `refused_write_applied` (149) |
| No expiry barrier on replicas | isolate | `expired_hold_read` (28) |
| No barrier before a replica lists keys | isolate | `expired_hold_listed` (13) |
| A replica expires keys by its own clock | isolate | `hold_revived` (3) |
| An import skips one slot in 16 | pause | `order_cycle` |
| A migration drops one slot's keys | pause | `lost_write` (20), `order_cycle` |
| `MOVED` in place of `UNKNOWN` | cut_inbound | Missed at first; `test_failover.py` catches it |
| Reads without a quorum round | pause | Missed; `test_failover.py` catches it |
| An old disk is trusted | old_disk | Missed; `test_recovery.py` catches it |

The misses taught the most:

- Only 3 of 12 clients waited long enough to hear a deposed primary's answer. With 16 of 32, the
  full-size scenario reports 51 `refused_write_applied`.
- A paused or isolated primary steps down by timeout about when its successor starts. A reset that
  only the replicas see elects a successor at once, so that fault was added. Under load it still
  misses the bug, apparently because reads queue behind an uncommitted write. A new scripted test on
  an idle shard catches it.
- Trusting an old disk loses data only if the other current copy is also down, which no single-fault
  scenario does.

## Faults found in the server

The first 151 scripted tests found none. These came from load, from unusual input, and from reading
the event loop for a counterexample.

| Fault | Found by |
|---|---|
| The clock was read before `recv`. A node paused in between ran later requests at the old time, and `GET` and `KEYS` returned an expired hold | Reading, then a test that pauses a node twice |
| Clock samples from replicas were low by their queueing delay, so under load the shard clock was steered behind three correct clocks. A hold was read 26 ms after its deadline | Full-size F1: one read in 15,415 operations. Reproduced with a delayed link |
| Half-open sources kept 36 KB of import memory after their jobs had ended | F2 |
| With all disks of a shard full, a write got no reply within 30 s | Probing |
| A node started on a copy of another node's directory took that identity, waited for itself, and advised a forced recovery | Probing |
| Ten concurrent 60 MB writes caused an election | Probing |
| `KEYS` with a 30 KB pattern on one 60 KB key took 1.5 s and caused an election | Probing |
| One `SETRANGE` stored 60 MB with `maxmemory` at 16 MB | Probing |
| A 100 MB value, or a request above `max-input-memory`, got a reset instead of an error | Probing |
| Not fixed: `KEYS *` on a shard with millions of keys blocks the event loop beyond the election timeout. The primary is deposed and answers `MOVED` | The recount after full-size F1 |

## Faults in the tests

- The final audit retried until three copies were equal. After ten minutes of F2 the 10-minute holds
  expire continuously, so it timed out. It now compares once, and ignores only keys whose deadline
  passed before the comparison ended.
- libfaketime 0.9.10 deadlocks at startup with jemalloc: its `dlsym` calls `malloc`, whose
  initialization calls `clock_gettime`. The clock scenarios use a server linked without jemalloc.
- The truncation test wrote at full speed. One slow checkpoint let the log pass the test's size limit,
  and its segments were then kept for reuse, as designed. The writer now waits for checkpoints.
- redis-py 4.3 raised `IndexError` in its own replica balancer after a `MOVED` to another shard. The
  client test now reads from replicas after the migrations.

## Details as of 0.4.0: history checker

`tools/checker` records what clients send and receive, and checks the record. It needs only
Python 3.11, and leaves its keys under `checker:`.

```sh
export PYTHONPATH=tools
python3 -m checker record --seed HOST:PORT --duration 60 --transfers --output history.jsonl
python3 -m checker check history.jsonl
```

Clients run multi-slot transactions on 48 contended *registers*, on primaries and replicas. A
register is a version counter, the ID of its last writer, and a hold that lives for at most 250 ms.
Its hash, set, sorted set and list must each hold exactly that ID.
Some transactions also list keys, fail on purpose, or go to the wrong node. Three in ten are sent as
Lua scripts, with and without declared keys and a `#!lua` line, to replicas too. `--transfers` moves slots
0-299 back and forth by migration and import. Each write returns the version that it replaced, so
the order of writes is known and checking needs no search.

With `--proxy HOST:PORT`, which is repeatable, four in five requests go through proxies. There a `READONLY` connection
also writes, and must read its own writes. Half of those requests choose registers of any shards, and some of them copy or move
values between registers, watch a register that they do not use, or overwrite three with one `MSET`.

| Violation | Meaning |
|---|---|
| `order_cycle` | No serial order fits: a stale read on a primary, a partly visible transaction or import, or a replica connection that went backward or skipped a write |
| `lost_write`, `duplicate_write`, `unexplained_write` | A version has two writers, a writer has two versions, or a version has no writer |
| `refused_write_applied` | A refused transaction or a rolled-back import is visible |
| `partial_transaction` | A write with an unknown outcome was applied to only some of its keys |
| `expired_hold_read`, `expired_hold_listed`, `hold_expired_early` | A hold ended more than 25 ms (`--expiry-tolerance-ms`) from its deadline |
| `watch_ignored` | `EXEC` succeeded although a watched register had changed |
| `hold_revived` | A hold was found or renewed after it had ended |
| `listing_mismatch`, `unowned_key_listed` | `KEYS`, `SCAN` or `RANDOMKEY` disagrees with a read in its transaction, or shows another shard's key |

To record from several machines, give every recorder the same new `--run-id`, and only one of them
`--transfers`. Pass all files to `check`, with `--clock-error-ms` set to the largest error of their
clocks. `--password-file` authenticates, and `--tls-ca-cert-file` turns on TLS.
If anything else moves slots during the run, record without
`--transfers` and check with `--unrecorded-moves`. `--scan-only` omits the listings that block a
large node, for runs that also measure latency.
