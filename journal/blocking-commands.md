# Blocking commands

## Problem

No job queue ran: BullMQ, Bull, Celery, RQ and Sidekiq each stopped at its first blocking command. Waits had no key, and
were woken by node-wide counters. Three things make the feature harder here than in Valkey. A pop must commit. A transaction
can roll back. And a proxy promises to hide failovers, but never resends a write that may have run.

## The proxy's waiter

| Option | Result |
|---|---|
| The node blocks the circuit like any connection | Not built. When a primary dies, the proxy cannot know whether a pop has committed. It must then either answer `UNKNOWN` to every idle worker, or resend and silently lose a job. A disconnect or `CLIENT UNBLOCK` at the proxy also races with the pop |
| The proxy polls | Not built. It has an idle cost, and no order |
| Request IDs, with the result in the log | Not built. It is exact, but needs a replicated table with an expiry rule, which migrates with the slot |
| **The node only says "ready", and the proxy repeats the request** | Chosen. A sleeping waiter has provably taken nothing, so the proxy owns its deadline and moves or ends it by closing its circuit. It costs a round trip for each wake-up, and the pop usually commits one batch after the push: a p99 of 0.16 ms later without syncs, and of 6.4 ms with syncs on an overloaded disk. A direct waiter needs 0.03 ms |

The notice creates a window between "ready" and the pop.

- Without a reservation, each push would wake every proxied waiter. So a notified waiter reserves one element against the waiters
  behind it. A new request can still take the element, and the waiter then keeps its position.
- `XREADGROUP` first had no reservation, so each entry woke every proxied consumer. With 1,000 idle consumers, that cost the primary 3.2 ms
  of CPU time an entry, and now 0.9 ms, beside 0.7 ms for `BLPOP`. Each group has its own count, since all groups receive an entry.
- A stalled proxy would hold a job for ever, so a reservation lasts 100 ms. With 1,000 waiters behind that proxy, reservations
  in turn would still hold it for 100 s. So the pass after an overdue notice honors none.
- A deposed primary sends no notice. The repeated request would wait there for a route, and an isolated node's held write
  becomes `UNKNOWN`. The proxy moves its sleeping waiters when its map changes.

A blocking command is alone in its connection's pipeline, because later requests must not run before it ends, on any shard.
It uses the internal circuit: closing the ordinary one at a timeout would end the client's `WATCH`.

A proxy first closed a waiter at its hangup, even with the repeated request in flight. A half-close that raced with a push then lost 214
of 400 elements, and none on a node. Merely awaiting the reply would let a request that the node defers run for a client that has
left. So the proxy forwards the hangup, as a credit of zero, because a new frame kind would break its links to nodes of 0.3.0.

## Pipelines of a client that has left

The table shows whether the element survives. The results were the same on a node and through a proxy.

| Pipeline | Valkey 9.1 | Before | Now |
|---|---|---|---|
| `WAIT`, `BLPOP`, close | Survives | Lost | Survives |
| `WAIT`, `BLPOP`, half-close | Survives, without any reply | Delivered | Survives, with the reply to `WAIT` |
| `SET`, `BLPOP`, close | Lost | Lost | Lost |
| `SET`, `BLPOP`, half-close | Delivered | Delivered | Delivered |
| `BLPOP`, 3 to 24 MB, close, and then a push | Survives | Lost | Survives |

Refusing every pop after a FIN is simpler, but would break the fourth row, which the server cannot tell from the third. So
`ClientTable::admit_request` refuses a pop only if a wait has outlasted the FIN, or the socket has failed. A proxy cannot see that a node defers
a request, and infers it from a stall of 100 ms. That alone missed a `WAIT` of 50 ms, so `WAIT` always counts. The stall is measured for each
request, since a limit on the time since the FIN would end a long pipeline that makes progress.

In the last row, the FIN is still in the client's kernel, behind a zero window, so no poll flag can report it. Only a read or a send reveals it, and RESP2
has nothing to send. Valkey reads up to its query buffer's limit. Doing so here would let one waiter cause input pressure for all clients, so
the reading stops at an eighth of the limit.

## Waking

Scanning each unit's effects needs no hook in storage and ignores rollbacks for free, but decodes and hashes every write again while any
client is blocked. The hook beside that of `WATCH` has the hash already, and also sees replicas' replay, expiry and imports. Its signal
is only a hint, so a rollback needs no undo record: the pass looks at the key.

A direct waiter runs right after the request that filled its key, in the same batch. So a pipelined `RPUSH` and `LPOP` cannot overtake it, and
the push and the pop share one commit. If the push has filled the log, the waiter is deferred like any write, and is retried before
the other requests of each iteration. Exempting it from the log's limit would let many `BLMOVE` waiters build an entry of any size.

The signals and effects of an attempt that blocks again are discarded. Otherwise two `XREADGROUP` waiters on the same two
streams could wake each other for ever by updating their consumers.

## What the measurements changed

- Notified waiters first stayed in their queue, and each pass counted them. Every pop signals its key, so one `RPUSH` for 10,000 proxied
  waiters took 2,205 ms. They now leave the ordered set and keep their sequence number, and the queue counts the reservations: 101 ms,
  beside Valkey's 116.
- Callgrind counted `RequestRunner::run_requests` for 32,000 operations (24 `GET`, 6 `SET`, an `INCR` and a transaction in each pipeline).
  0.3.0 needs 2,447 instructions each, and the first version 2,502. The queues were not the cause. Two more calls of the key visitor, for
  `SORT` and `XREAD`, had stopped the inlining in `resolve_command`, and `CLIENT REPLY` had added 17. With movable keys in a function of
  their own, it is 2,449, and 2,467 while a client is blocked.

## Valkey's tests

The Tcl suite of 9.1.0 ran against a node and a proxy, with its settings of encodings and `FUNCTION FLUSH` stubbed out, and without the tests
that need `DEBUG` or `SYNC`.

| Units | Node | Proxy | Failures |
|---|---|---|---|
| `list`, `list-2` | 254 of 255 | 250 of 255 | `INFO` has no `rdb_changes_since_last_save`. The proxy also lacks `CONFIG RESETSTAT` (two tests), does not count paused clients as blocked, and can show the element of a circular `BRPOPLPUSH` on its way |
| `zset` | 318 of 318 | 318 of 318 | |
| `sort`, in cluster mode | | 19 of 19 | |

The simulator's first check for missed wake-ups passed with the migration signal removed: workers with a timeout had emptied the lists.
It now pushes a last job after those have stopped.
