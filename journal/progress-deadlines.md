# Bounds for buffers and waits

Five known issues and one bug had a queue without a bound, or a wait without a progress deadline. Times are simulated unless stated otherwise.

## Migration chunks on the target

**Problem.** Chunks that waited for a commit were bounded only by each source's window: 54 MiB from four sources beside a budget of 16 MiB, on real
processes. The message queue had another 32 MiB of its own, and the last dequeued message stayed allocated.

| Option | Result |
|---|---|
| Charge them to the staging memory | Rejected: it is scarcest exactly when chunks wait, and an overrun fails the job |
| Drop chunks beyond the budget's input share | Bounds the memory, but each drop costs a retransmission after 40 ms |
| The same, and the target advertises a window for each job | Chosen. Drops remain only for a window that has just shrunk |

With 12 sources and a budget of 16 MiB, the buffers peak at 1.7 MiB, or at 2.0 MiB if the sources ignore the window. Without either bound they hold the whole backlog of that test, 3.6 MiB.
A budget under 64 MiB now narrows the default window of 4 MiB.

## Writes that outrun a migration

**Problem.** Only heavy writers waited for a copy. Many light ones, whose few bytes cost the target much memory for undo, kept the backlog from ever
emptying, and the job neither ended nor failed.

**Choice.** `BacklogMonitor` judges by time, since bytes do not predict the cost. A throttled write takes the existing wait for a moving slot, so
throttling needs no queue, and adds a fixed 100 ms. If the backlog does not shrink even then, the job fails and says why.

What failed, with pipelined `PEXPIRE` and 80 ms syncs on the target:

- Each command of a pipeline had its own wait, so 200 commands took 17 s. They now share one.
- One chunk filled the whole advertised window, so the monitor got a sample only every 3 to 6 s. A window now has at least eight chunks.
- With a fixed 2 s of throttling after the backlog had emptied, the writers refilled the window each time, and a copy of 4 MB had not ended after 27 s.
  That time now doubles. Throttling until the end of the job would let one burst delay hundreds of slots for minutes.
- The backlog can also sit in the window, where only freeze timeouts reveal it. Two of those throttle too.

## A slow sender

One byte per second kept a connection's turn under input pressure, and blocked every request beyond the extra share. A sender that blocks such a request must now
deliver 256 KiB/s. A general minimum would also close slow clients that delay nobody.

## Slow links of a primary

**Problem.** A primary admitted 32 MiB of writes whatever its links carried. Every later write, heartbeat and leadership transfer queued behind them.
[Earlier attempts](bugs/slow-primary-link.md) tried to depose that primary, and failed on the same queue.

**Choice.** `CommitWindow` admits what the shard has lately committed in 500 ms, and half of that for heavy writers. The backlog then waits in its clients.
The slow host detection and the leadership transfer work unchanged, because their messages pass. Nothing is deposed on a uniformly slow network.

| Burst of 16 MiB at 20 Mbit/s | Until another client's write succeeds |
|---|---|
| One connection, before | 13 s |
| One connection | 0.34 s |
| 512 connections | 1.46 s |

**Cost.** After an idle period, a burst needs about four commits to open the window to 32 MiB, and a stalled disk stops execution sooner.

**Limit.** One entry cannot be split, and a window that was open admits its bytes even if the links have just become slow.

**The 1.46 s was one seed.** With 512 connections the outage ends only when the primary moves, and each step of that waits behind a full window.

| Minimum window | Seeds with an outage over 2 s | Longest |
|---|---|---|
| 512 KiB (kept) | 7 of 24 | 2.49 s |
| 256 KiB | 8 of 100 | 2.23 s |
| 128 KiB | 1 of 100 | 2.13 s |

A smaller minimum does not remove the fault, and one transfer chunk could then fill the window of a healthy shard. That cost was not measured.

## A lagging survivor

The second attempt at a fix made all writers wait while a voter is two windows behind. Clients offered 256 KB/s for 5 s, and one voter stored 40 KB/s.

| | Writes accepted by the healthy shard | Outage after the other replica's failure |
|---|---|---|
| No throttling | 2,500 of 2,500 | 28 s |
| Throttling | 405 of 2,500 | 0.4 s |

With throttling, one replica's disk stall of 900 ms also refused 422 of 1,000 writes. So one slow member would cause the outage that now needs a slow member and a failure,
as [the argument](bugs/lagging-survivor.md) predicts. A [third attempt](bugs/lagging-survivor.md#the-third-attempt-which-stays) avoids that.

## Details as of 0.4.0: client memory

Input, queued transactions and output each have a node-wide limit.

| Usage | Input | Output |
|---|---|---|
| Below half of the limit | A connection whose request waits is not read beyond 64 KiB, unless its output is blocked too. A blocked client is read until all input reaches an eighth of the limit, to detect its close | A connection stops executing at 4 MiB of unsent replies |
| From half of the limit | Requests over 64 KiB are received one at a time. Beside one that takes over 2 s, others share a sixteenth of the limit. If one of them needs more, a sender of under 256 KiB/s is closed | A reply waits if it exceeds half of the free memory, or 64 KiB for a slow reader |
| From half of the limit, with no progress for 2 s | The connection is closed | The connection is closed |
| Over the limit | The largest user is closed | The largest blocked user is closed |

A connection that awaits its turn makes no progress only if its socket has no unread input. For 2 s after a stalled sender
is closed, one that is idle for 10 ms passes its turn to the latest sender, and is closed first if the limit is exceeded.

Without TLS, a reply refers to a string of 16 KiB or more instead of copying it. A write before it is sent
copies only the 4 KiB pages that it overwrites, and a deletion the whole string. It counts as output either way.

A transaction that would exceed the queue limit gets `OOM` and is discarded at `EXEC`. A reply larger
than half of the output limit is an error, and its transaction is rolled back.
