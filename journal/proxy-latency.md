# The proxy's share of a checkout

At 120 shards with transfers, proxies took 3.9 µs per operation, and checkout p99 was 19 ms. A proxy with one client connection
built a queue. All figures here are from a 32-vCPU Xeon VM that was compiling on other cores, with data on tmpfs.

## Where the time goes

`experiments/proxy-checkout-trace.patch`, with 24 shards, 216,000 operations/s, transfers and 64 connections to one proxy. That proxy was 95% busy.

| Stage, in ms | Mean | p50 | p99 |
|---|---|---|---|
| From the read to the dispatch | 0.07 | 0 | 0.9 |
| Until the send before the next tick of 2 ms | 1.07 | 0.9 | 2.0 |
| The margin of 0.3 ms, the node's commit, and the reply | 1.36 | 1.2 | 3.4 |
| Behind earlier replies of the connection | 0.31 | 0 | 2.5 |
| Their sum | 2.81 | 2.7 | 5.7 |
| As the generator sees it | | 4.35 | 8.6 |
| The same load without a proxy | | 2.37 | 5.95 |

The remainder is the generator's period of 0.5 ms, and queueing for the proxy's core. All servers tick at the same moment, so a proxy's work comes in
bursts: a log of its iterations shows 0.3 to 0.6 ms to parse what has accumulated in half a tick. With 8 connections and a proxy that is half
idle, it adds 0.4 to 0.7 ms to p50. Replies are ordered, so a stall of any server delays all checkouts on a connection, and not only its own.

A generator took 63% of its core at 214,000 operations/s, with a flat profile. It was not changed.

## Announcing only the end of a migration

A request for an announced slot holds the connection's later requests for the target ([proxy-order.md](proxy-order.md)). A migration was announced throughout
its paced copy, so a deep pipeline always had a held request. Each hold costs the connection one more round trip, and while one exists, each iteration
visits the whole pipeline. Those visits were 9% of the profile at 120 shards, and they grow with the queue.

Only a request that reaches the source after the freeze can be refused. So the source now withdraws the announcement after 20 ms, repeats it when all keys are
copied, and seals 20 ms later. A copy of under 20 ms is not delayed. A request that waits in the source for longer than that can get `TRYAGAIN`, and is never reordered.

| One proxy, with the customer's transfers | Before: p50, p99 in ms | After |
|---|---|---|
| 12 shards, 150,000/s, one connection of each kind, two alternating runs | 2.94, 6.2 and 2.75, 5.9 | 2.62, 5.0 and 2.65, 6.6 |
| 36 shards, 215,000/s, four of each kind, one run | 5.6, 87 | 5.8, 17 |

The first guess was that the holds double p50. They do not at these sizes, where few slots are announced at once. It was not compared at 120 shards, or with
network delay, because this kernel has no `netem`.

## CPU time

Two proxies ran at the same time against one cluster, each with its own generator at 170,000 to 200,000 operations/s and 8 connections. Identical programs agree within 1%.
An operation has 2.3 commands. User time is 60 to 80%, and no function has over 3.5% of the profile.

| Change | CPU time | Checkout p50 | Verdict |
|---|---|---|---|
| Prefetching the state of each reply (`proxy-reply-prefetch.patch`) | 0%, +1% | Equal | Rejected. Those loads have the most samples, so this was the first guess |
| A larger thread cache in jemalloc | +1%, -1% | Equal | Rejected |
| Huge pages for the heap | -1%, -9% | Equal | Inconclusive |
| A unity build of the proxy | 0%, +1% | Equal | Rejected |
| One send per client and tick (`proxy-reply-batching.patch`) | 0 to +3%, also with 64 connections | Equal | Rejected. Ordered replies and long iterations already batch the sends |
| Reading clients at all times | +8%, +5% | -0.13, 0 ms | Rejected |
| Sending replies before reading clients | +1%, 0% | -0.09, -0.12 ms | Not kept: p99 was equal, and deadlines would be enforced before input is read |
| A margin of 150 µs | +1% | -0.16, -0.13 ms | Not kept: measured only with six servers on loopback |

The number of client connections decides the cost: 2.5 to 2.9 µs with 8, 5.7 with 64, and 16.5 with one request on each. The kernel takes two thirds of the last two.
With values of 1 to 256 KB at 5,000 operations/s, a proxy takes 49 µs, and checkout p50 is 2.7 to 3.1 ms against 2.6 without it.

## Idle links

Every 4 ms and at each change of a route, a proxy visited all links and shards, and every second it built a set of all endpoints. Now it visits only the links that have
a circuit, a ping or no connection, and the others every 100 ms. It builds the set only after a shard's record has changed. Replicas no longer announce departures,
which a proxy never consulted.

At 120 shards and 2,000 operations/s, a proxy took 13.1 and 12.5% of a core before, and 10.5 and 11.9% after. Larger clusters were not measured.

What still grows with proxies times nodes: one dial and one link for each pair, a ping on an idle link every 5 s, and two announcements of each migration to each proxy.
