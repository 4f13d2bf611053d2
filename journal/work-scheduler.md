# One scheduler, and waiters that cost nothing

## Problems

`python3 -m benchmarks.fairness` reproduces each. One run per cell, on a machine with a load average of 43.

| Case | c155f7c | Now | The change that did it |
|---|---|---|---|
| `PING` beside one pipeline of `SINTERCARD`: median, maximum | 7.5 s, the whole load | 1.0, 1.9 ms | Pacing fix for the starvation; time accounts for the bound with many pipelines |
| 100 KB `GET` beside 50 slow readers of 4 MB | 7.1 s, the whole load | 0.6, 3.5 ms | Output allowance |
| 5,000 clients in `WAIT 3 0`, share of a core | 57% | 0.4% | `WaitQueue` |

**The starvation was not in the request scheduler.** Our first guess was the turn of 96 requests. But the
batch pacer started a new delay after every batch that ran a request, and during a delay the loop polls
everything except clients. A connection with buffered requests so renewed the delay for as long as its backlog lasted.
The simulator had its own loop without the pacer, and could not have found it. Now only new input starts a delay, and
both run `EventLoop`.

## Options for dividing time

| Option | Verdict |
|---|---|
| Fixed turns of 96 requests | Fifty pipelines of 0.4 ms requests put 20 ms in front of a `PING` |
| Deferral after one slow request ([slow-request-fairness.md](slow-request-fairness.md)) | A special case with its own threshold; misses many medium requests |
| A token bucket in real time for each connection | Rejected on paper: with 50 heavy connections each uses 2% of the time, and all look light |
| A heap ordered by virtual time | Exact, but every request of the hot path pays for the heap |
| Deficit round robin, with a FIFO for those in credit and an ordered set for those in debt | Chosen. The hot path stays a list, plus one clock read per turn |

Details that the first drafts had wrong:

- Debt must be classified when a connection is queued, not when it is taken. Otherwise it is forgiven while the
  connection waits in the FIFO.
- A round must not advance with every iteration, for the same reason. It ends when all who were queued in
  the previous one have run.
- A deferred connection gets a window of its own. Fifty of them in one window all moved to the FIFO when the
  first one ended the batch.
- One round per iteration keeps the iterations of a commit short beside a sweep, but would cut a lone bulk
  loader's batches to 200 µs. So a connection that has been alone for 10 ms fills whole batches.

The pacer for `CLUSTER SLOTS` replies is gone. Those requests come from thousands of connections that each look
light, so they are postponed as if they shared one account.

## Waiting

Each event is a level that only matters when it grows: a barrier ID, a replicated index, free output bytes, a
count of routing changes. Waiters are in one set ordered by event and threshold, so an iteration looks at one waiter per
event in use. Waits for transfers and for memory also depend on timers of other modules, and keep a fallback
retry that doubles from 10 to 160 ms. Wiring each of those timers to the queue would have saved six wake-ups a
second for a handful of operator connections.

## Output memory

From half of the limit, every reply over 64 KiB waited, and the slow readers refilled the room at once. A fixed fair
share needs the number of contenders. Instead a reply may take half of what is free, so one of under half
the size of the others always fits. A connection whose socket last stayed full for 100 ms gets none of that reserve, and waits
in FIFO order.

## A sweep beside checkouts

The target is a checkout p99 of 5.25 ms at 430,000 operations/s beside a pipelined sweep of 5 million carts. It is
missed. Three runs on an idle VM, where p99 without the sweep is 2.8 to 4.9 ms:

| Quantum, credit of an idle connection | p99, ms |
|---|---|
| 200, 400 µs, chosen | 5.9, 6.2, 6.5 |
| 200, 1,000 | 6.5, 6.5, 7.6 |
| 100, 1,000 | 5.7, 8.1, 8.6 |
| 400, 800 | 6.0, 7.7, 8.4 |
| 200, 1,000, and deferred connections fill each batch | 6.4, 6.7, 7.7 |

On another VM the final build gave 5.1, 6.0 and 6.0, and c155f7c 6.0, 6.0 and 6.3. So the order of requests is not the
limit. Our untested guess is that the sweep keeps a log write in flight at all times, so that a checkout waits for two.
The next attempt should leave the loop idle between paced batches.

## The hot shard

`benchmarks.paired` against c155f7c, CPU time at 400,000 operations/s, three runs:

| Build | Ratio |
|---|---|
| With the new scheduler and shard clock | 1.09, 1.12, 1.12 |
| A read index instead of a log entry for a key that is probably live | 1.03, 1.05, 1.07 |
| The same with a credit of 1 ms | 1.03, 1.06, 1.08 |

We first blamed batches that the quantum splits, and also tried link-time optimization, without a gain. But a replica now allows for
frozen clocks, and so asks the primary about every key in its last 125 ms. That is five times as many barriers, each of which was an
empty log entry. A barrier that returns only the time, and sends no entries early, might remove more of the rest.

## Forgiving a debt too early

Beside two clients that repeated a `ZUNIONSTORE` of 150 ms, checkouts fell behind without bound: 3.0 s after 6 s, against 0.7 s on
c155f7c. After such a request everyone waits for the shard time to be confirmed. The scheduler took that for idleness and forgave the
next heavy client, so a multiplexed connection got 400 µs for each 150 ms. Now a debt stands unless its connection runs: 0.8 s.

## Details as of 0.4.0: scheduling

Within a node, `WorkScheduler` divides time in rounds, normally one per batch. Each round gives every connection and
background job 200 µs, and a batch ends after 1 ms. A request is not interrupted, so a connection can run into
debt. It is then deferred behind all others, until later rounds have paid the debt or nobody else has work.
After requests have taken 50 ms, a primary runs no more until a replica has confirmed the shard time, or it steps down.
Requests for the slot map are deferred together, because thousands of clients send them at once.

While a checkpoint, snapshot, migration or backup is behind, connections that log over 8 MB/s or repeat slow
writes wait before their next write. Other connections continue.
