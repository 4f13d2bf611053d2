# Many clients on one link

## Problem

At density, direct clients cost 1.6 packets per operation, acknowledgements included, and the servers 28 µs. A proxy can
share packets, but a shared connection has one order: one request that waits for a moving slot, a barrier or a slow reader
would stop all clients behind it.

## Design

| Option for the node's end | Verdict |
|---|---|
| Plain pipelining on one connection | Head-of-line blocking, and no `WATCH` |
| One connection that moves a waiting client's requests aside | Cheapest, but a second scheduler, wait queue and memory limiter |
| A connection for each client of each proxy | Cold state, and clients times nodes of it |
| A pool of streams, each a connection, reused most recently first. Chosen | Everything per client already exists. `LinkServer::handle_data` is 1% of the servers' profile |

Only the last was built.

**Order across retries.** A refused request must not be overtaken by the one behind it. So the node closes a stream at its
first refusal, and the proxy resends the rest. A read before a write of unknown outcome gets `TRYAGAIN`. Retrying it when their
slots differ looked harmless, until `GET data`, `DEL lock`.

**Read positions** reuse the replica's read-index barrier. Refusing instead would send a busy reader to the primary, whose
newer position would then keep it there. A slot that leaves a shard and returns is covered by one barrier after each gain.

**`CROSSSLOT` comes from a node's refusal**, because the proxy's map can show half of a group's move.

**The agent may lose anything.** A reliable tunnel would have made each write in flight unknown when an agent dies. Instead one link
has two paths, and bytes on the socket always follow copies of the unacknowledged segments. The agent needs no users and no
flow control.

## Measurements

`python3 -m benchmarks.density --links direct node host --generators 2 --shard-keys 100000 --duration 3`, with servers, generators
and proxies on 9, 8 and 8 cores of idle 32-vCPU VMs. Twelve shards, 150,000 operations/s, multiplexed. Each figure is one run, and
the same configuration differs by up to 20% between clusters.

| Links | Proxies, connections to each | Server µs | Proxy µs | Client packets | Checkout p99, ms |
|---|---|---|---|---|---|
| Valkey, direct | | 55.2, 55.5 | | 2.0 | 3.9, 4.2 |
| Direct | | 26.6, 27.3, 29.7 | | 1.6 | 5.8, 6.0, 6.3 |
| To each node | 2, 8 | 17.4, 17.8 | 7.9, 8.1 | 0.34 | 5.7, 5.7 |
| To each host | 2, 8 | 15.2, 15.7, 17.1 | 6.6, 6.7, 6.8 | 0.13 | 4.9, 6.3, 6.4 |
| To each node | 2, 64 | 19.0, 19.9 | 12.9, 13.1 | 0.32 | 8.2, 10.1 |
| To each host | 2, 64 | 17.8, 18.1 | 12.8, 13.0 | 0.12 | 7.4, 7.7 |
| To each node | 8, 2 | 26.3 | 19.2 | 1.01 | 7.4 |
| To each host | 8, 2 | 19.9 | 13.6 | 0.45 | 6.5 |

With one proxy the two kinds cost the servers the same (16.4 and 16.8 µs). Host links win by more with each further proxy, so they
are the default. What remains on the servers is the tick itself: 0.24 wake-ups per operation, with or without a proxy.

### Pacing

A timer of the proxy's own would add its period to the agent's. So nodes report their next tick, and the proxy sends a margin
before it. Checkout p50 in ms, with 64 connections:

| Margin | 30 µs | 100 µs | 250 µs | 300 µs, chosen | 400 µs |
|---|---|---|---|---|---|
| p50 | 5.8 | 4.4, 6.4 | 3.8, 3.9 | 4.2, 4.5 on another VM | 4.2 |

The first guess was 100 µs. It forgot that even the earliest report has waited in the agent.

| Other attempt | Result |
|---|---|
| Reading clients only in the last half of a tick | Proxy 10.3-11.3 against 12.8-13.0 µs; pooled 25.2 against 29.8. Kept |
| Only in the last 600 µs | 9.9-10.2 µs, but p99 7.5-8.0 against 5.9-6.9 ms. Rejected |
| Checking the deadline within an iteration | No difference at a margin of 100 µs, where most sends were late anyway. Kept, unproven |
| A tick of 1.5 ms | Servers 19.5-20.4 against 16.7-17.2 µs, and the same p99. Rejected |
| Ending the pacing three ticks before the agent's probe | Held requests would look like a closed loop. Kept, but not measured alone. On a loaded machine, stalls still end the ticks |

Two thirds of the proxy's time is the kernel's, mostly for its clients' sockets. Its user time is about 2 µs per operation, and no
function has over 4% of the profile.

### Against the targets

[proxy.md](#measurements-of-build-9d6f48e) has the final figures. Work per server CPU-second is 3.4 times Valkey's, against a target of 4.
With the proxy's time it is 2.5 times (target 3), and 1.2 times for pooled clients (target 2), whose `recv` and `send` for each
request only move from the nodes to the proxy. With 40 proxies and 40 hosts, a link has 1.9 requests per tick, which computes to 0.9
packets per operation. A quarter of direct clients' would need a longer tick there.

The benchmark first listed the sockets within the measured period, and the margins above come from those runs. That was suspected of
raising p99, but direct clients' p99 was about 6 ms both before and after the change.

## Not built

- Holding a client's replies until the tick's last one, to save sends. The estimate is 1.3 µs, at a cost in latency.
- Several threads in one proxy.
- A hedge that keeps both reads and takes the first. With pipelining, two answers in flight could go backward.

## Measurements of build 9d6f48e

Twelve shards on three simulated hosts serve 150,000 operations/s on an idle 32-vCPU AMD EPYC VM. Figures are per operation, and are
the median (range) of three runs of build 9d6f48e, in which each node was a process. Packets are TCP segments between application machines and servers.

| Clients | Route | Server µs | Proxy µs | Packets | Checkout p99, ms |
|---|---|---|---|---|---|
| Multiplexed, 2 machines | Valkey 9.1, direct | 54.5 (54.2-55.2) | | 2.01 | 3.5 (3.5-3.8) |
| | Direct | 27.1 (26.3-29.8) | | 1.60 | 5.8 (5.3-6.5) |
| | Proxies with 8 connections each | 16.0 (14.8-17.7) | 5.4 | 0.13 | 5.1 (4.7-6.0) |
| | Proxies with 64 connections each | 18.3 (17.3-19.9) | 11.4 | 0.14 | 7.3 (6.6-8.6) |
| Pooled, 8 machines | Valkey, direct | 54.6 (54.3-55.2) | | 3.50 | 33 (13-40) |
| | Direct | 33.3 (29.6-35.2) | | 2.66 | 8.7 (7.5-9.3) |
| | Proxies | 19.9 (19.5-20.0) | 25.5 | 0.46 | 7.2 (6.9-9.1) |

```sh
python3 -m benchmarks.density --links direct proxy --duration 4 --server-cores 0-8 \
    --generator-cores 10-17 --proxy-cores 20-27 \
    --profiles multiplexed --generators 2 --generator-flags=--connections=1  # Or: --profiles pooled --generators 8
```

Most of a proxy's time goes to its clients' sockets, so use few connections. Use more than one, because a reply waits for the earlier ones of its connection. With pooled clients, a proxy costs more CPU time than it
saves. The saving in packets shrinks with the requests per proxy, host and tick: eight multiplexed proxies need 0.45 per operation.

This measures 600,000 checked reads/s of one seat map through four proxies:

```sh
python3 -m benchmarks.density --systems slotkv-fsync --links proxy --profiles multiplexed --shards 3 --shard-keys 10000 \
    --shard-rate 200000 --generators 4 --server-cores 0-2 --generator-cores 3-7 --proxy-cores 8-11 \
    --generator-flags='--connections=4 --seat-map-share=1'
```

`python3 -m benchmarks.measure_proxy` shows that a proxy adds about 60 µs to a lone read, 90 µs to a lone write, and at most 1.5 ms to
the stall after a primary is killed or paused (five runs each).

## Details as of 0.4.0: replica reads

After `READONLY`, a connection's reads, read-only transactions, `EVAL_RO`, `EVALSHA_RO` and `FCALL_RO` go to a replica, and its writes
to the primary. The proxy prefers a member in its zone, even if that is the primary. A connection that has subscribed uses no replica.

Each connection remembers the log position that it has seen of each shard. A replica that is behind it catches up
before it answers. So on each shard a connection reads its own writes and never goes backward, across replicas,
failovers and migrations. After `UNKNOWN`, its next read on that shard needs the primary.

Reads that a replica has not answered within `--hedge-delay-ms` go to another member, and that replica is avoided for a
second. Scripts wait until it has been silent for 500 ms. So do `KEYS`, commands that combine keys (such as `SUNION`), requests of over
64 KiB, reads that were already moved, and commands that `COMMAND` does not list as `fast` on a key of 16 MiB or more. While its primary reports it as up, these wait for 5.5 s, because it may be running them.

Use separate connections for pipelined writes and replica reads. To keep the order, a pipeline with both runs on the primary.
