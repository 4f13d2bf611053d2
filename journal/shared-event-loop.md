# Many nodes on one event loop

## Problem

With one process for each node, 360 processes queued for cores at each hop of a commit, and the agent added a second path for input,
log, links and batching. Twelve shards with transfers took 32.6 µs per operation (31.0-33.5) at a checkout p99 of 8.6 ms (7.2-9.0),
against a limit of 5.25 ms. [common-log.md](common-log.md), [shared-servers.md](shared-servers.md) and
[transfer-scheduler.md](transfer-scheduler.md) cover the other parts of the redesign.

## What a node shares

A node stays what clients see, and the process is now called a server. Renaming the replica instead would have changed every setting,
metric and page that says "node".

Each node still has its own cluster map, gossip and failure detector. A restored node keeps its stored map apart until its membership
is confirmed, and a spare clears its map, so sharing needs a design of its own. Neither appeared above 1% in a profile of 20 shards,
apart from a node's lookups of its own record, which are now cached.

## The order of work

A commit step acknowledges or releases without a batch. Besides saving a batch, it keeps a primary from adding entries between ticks,
each of which would need its own sync. It must refresh the read position, or a proxy would get a reply with a position before its write.

A trace of the loop (12 shards, one server per host, four clients, an Intel VM; median µs after the tick) showed that the first
version synced twice per tick:

| | Primaries done | Write starts | Replies released | Writes per tick | µs per operation | p50, ms |
|---|---|---|---|---|---|---|
| Wait a quarter of the interval; a slice as long as the primaries took | 380 | 382 | 1,052 | 1.95 | 11.7 | 2.56 |
| **Wait half of it; slices of 50 µs** | 363 | 552 | 1,046 | 1.08 | 11.2 | 2.37 |

These are single runs, and the two changes were not separated. The peers' entries arrived during the long slice, after the
wait had ended, and so never counted as expected. The expectation needs no message: a node that appended in time for the previous
tick is awaited in this one.

Probes of the undelayed rate ran every 128 ms. After three matches they now run once a second, which in the pacer's test cuts the
batches in probes from 4,700 to under 2,000 in 10 s.

## How many nodes in a server

Twelve shards with the customer's transfers and ten direct clients, on an idle AMD VM; single runs with 100,000 keys per shard:

| Servers per host | µs per operation | p50, ms | p99, ms | With the data on tmpfs | With link-time optimization |
|---|---|---|---|---|---|
| 1 | 21.1 | 3.6 | 10.8 | 17.8 µs, 8.6 ms | 18.9 µs, 8.7 ms |
| **2** | 27.1, 25.7 | 2.7 | 4.5, 4.4 | 21.7 µs, 3.8 ms | 24.1 µs, 4.5 ms |
| 3 | 29.5 | 2.7 | 4.7 | | |

One loop for twelve nodes is saturated there, although it took only 11 to 13.5 µs on the Intel VM. The limit on latency comes first,
so the default is six nodes. That costs a fifth more CPU time, and at 36 shards 27.8 µs at 11 ms against 19.1 µs at 17 ms with
twelve nodes (on 18 and 9 cores).

## Distance to the roofline

The calculated floor is 3 µs for commands, Raft and the log, plus 5 to 6 µs for each TCP segment that the server sends or receives on
loopback. Ten direct clients cause 1.66 segments per operation, so their floor is 11 to 13 µs, and we are at twice that.

| Share of samples, Intel VM | 12 shards, direct | 20 shards in one server, proxies, transfers |
|---|---|---|
| User | 44% | 77% |
| `send` | 34% | 10% |
| `recv` and `epoll` | 13% | 4% |
| Largest function in user space (`memmove`) | 1.4% | 4.1% |

The profile is flat. At 120 shards through proxies on tmpfs, 720,000 operations/s took 11.1 cores and 1.5 million took 13.1 (single runs). So an
additional operation costs 2.6 µs, which is the floor, and **nine cores are fixed cost: about 50 µs for each node and tick**. We infer cache
misses, since each node runs only once in 2 ms; the VMs have no counters to confirm it. The same runs had p99 7.1 and 18.7 ms on tmpfs, and 44
and 195 ms with 18 logs on one virtual disk.

| Attempt | Result |
|---|---|
| jemalloc's heap on huge pages | 7.6 and 7.8 µs against 7.8 and 7.9. Not adopted |
| Link-time optimization | 6 to 10% in the table above, and 17% at 60 shards through proxies, in single runs. Not adopted yet: it adds two minutes to a build |
| Refreshing jemalloc's statistics only for `INFO memory`; caching a node's own record | 1.5% and 2% of the samples before. Adopted, not timed singly |

[tick-cost.md](tick-cost.md) continues with profile-guided optimization, prefetching, deferred applying, io_uring and self-clocked batches.
Not tried here: fewer logs than loops on one disk, pacing the zeros of new segments, and a tick that grows with a slow sync.

## Costs

One hot shard at 500,000 operations/s uses about the same CPU time, 4.0 µs (4.0-4.4) against 4.2 (4.1-4.5). Its median rose from 2.1 to 2.2 ms, and its
p99 is 5.3 ms (4.9-8.3) against 5.0 (3.7-17.9). We suspect that the replicas now run their reads at the moment of the primary's tick.
In single runs, closed loops on twelve shards lost 4 to 8% of their rate on two thirds of the cores, and pooled ones on one shard 22%.

## Details as of 0.4.0: the event loop

A lightly loaded node would spend most of its CPU time on wake-ups, peer messages and log syncs. The nodes of a server
therefore share one event loop, one log, one link to each peer server for each channel, and one connection from each proxy.
`EventLoop` runs their work in the order in which commits wait for it:

1. **Commit steps.** A replica acknowledges its completed write, and a primary releases the replies that are now confirmed.
   Neither needs a whole batch.
2. **Primaries.** Their batches run back to back. One `send` for each peer server and one log write carry all their entries.
3. **Deferred work.** The batches of replicas and the background jobs run in slices of 50 µs, with a poll after each,
   while the disk and the peers work.

Under concurrent load the loop reads its clients only at *ticks*, `--batch-interval-us` apart, or twice that with several nodes.
Ticks fall on multiples of the wall clock, so the entries of all servers arrive at about the same time. The log write waits up to
half of the interval for the nodes that had entries at the previous tick, which leaves one write for each tick. A wrong wall clock
costs only that sharing.

`BatchPacer` decides whether the loop ticks. It does not while most requests come from connections that each wait for a reply and
then send again, and it stops when the delay lowers the request rate. All servers measure the undelayed rate at the same moments,
on a clock that gossip keeps aligned.

`CommitPacer` serves the clients of a server with one node that wait for their replies. While several connections send and a log write
serves 10 to 48 requests, a primary starts its next batch a quarter of a log write after the previous one
has committed. It waits for that commit for at most three log writes, each of at most two batch intervals.

A slow command delays the requests of every node of its server for as long as it runs. It causes no election, because the watchdog
signals liveness for all of them.
