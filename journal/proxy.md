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

[proxy.md](../docs/guide/proxy.md) has the final figures. Work per server CPU-second is 3.4 times Valkey's, against a target of 4.
With the proxy's time it is 2.5 times (target 3), and 1.2 times for pooled clients (target 2), whose `recv` and `send` for each
request only move from the nodes to the proxy. With 40 proxies and 40 hosts, a link has 1.9 requests per tick, which computes to 0.9
packets per operation. A quarter of direct clients' would need a longer tick there.

The benchmark first listed the sockets within the measured period, and the margins above come from those runs. That was suspected of
raising p99, but direct clients' p99 was about 6 ms both before and after the change.

## Not built

- Holding a client's replies until the tick's last one, to save sends. The estimate is 1.3 µs, at a cost in latency.
- Several threads in one proxy.
- A hedge that keeps both reads and takes the first. With pipelining, two answers in flight could go backward.
