# What requests wait for on separate machines

## The questions

One machine cannot answer these, because its processes share the cores, one disk and a network without delay.

1. The full on-sale had a checkout p99 of 254 ms, where an echo had 39 ms. What do the requests wait for, how much of that is slotkv's, and does
   the history stay correct when a host is lost at the peak? The 40 GB import needs the disks of 30 servers, and the load needs 16 proxies.
2. A machine served 31 to 43% as much among 120 as among 30. How much of that loss has an echo with the same traffic? That needs 120 small machines.
3. What breaks on the machines of the first question with twice the keys, and in the opening minute?

The machines are AMD EPYC VMs on shared hosts, whose speeds can differ twofold. Their network is a user-space tunnel on their own cores.

## The limit

A checkout needs a round trip to its primary, another to a replica, and one sync. `benchmarks.multi_host` now times echoes and syncs beside the load, and the *limit* is
the distribution of two echoes plus one sync, drawn independently. Its p99 is about 1.4 times the echo's, so it is stricter than the sum of three 99th percentiles.
It omits the order of replies. The *ordered echo* shows that cost: each reply waits for the client's earlier ones, at 1,000 messages per second.

## The table

One run of 720 s of build f81c169a from `make build`, at default settings: 30 servers with 8 cores and 12 nodes, 16 clients with 4 cores and a proxy, 60 million keys and 300 moving slots.
The build precedes the pacer's correction 1d82e75e, and the ticks of 3 ms of 888d1181, which need more nodes on a server.
It served 1,500,382 operations/s and imported 47 GiB. A server with four primaries was destroyed at second 576. **The target, twice the limit, is missed in all 72 windows of 10 s.**

| Latency, ms | p50 | p99 | p99 of the windows: least, median, highest |
|---|---|---|---|
| **Checkout** | **95** | **8,782** | 291, 901, 14,418 |
| **Limit** | **26** | **224** | 112, 206, 424 |
| Checkout over limit | 3.6 | 39 | 2.2, 4.4, 60 |
| Echo | 10 | 150 | 78, 140, 300 |
| Ordered echo | 38 | 490 | 120, 305, 1,000 |
| Sync | 0.65 | 14 | 7, 14, 19 |
| Checkout on the 14 best clients | 82-108 | 901-1,065 | |

| Phase | Seconds until half, 90% and all had finished |
|---|---|
| Fill, by client | 37, 48, 54 |
| First migration, by server | 2, 3, 35 |
| All migrations, which are paced to the run | 722, 726, 730 |
| The import, likewise | 717, 725, 730 |
| Audit, by client | 106, 189, 197 |

| Thread | Running, % | Waiting for a core | Asleep, or withheld by the host | Of its running time, on two or three machines |
|---|---|---|---|---|
| Server loop (116) | 26 | 10 | 64 | User code 30-57%, polling 15-36%, sending 10-16%, receiving 8-11% |
| Log thread | 7 | 4 | 89, with the waits for the disk | Disk calls 58-76% |
| Proxy | 75 | 16 | 9 | User code 33%, sending 28%, receiving 28% |

A request took a mean of 34 ms at its node, of which a commit took 11 and a log write 1.6. **It then waited 110 ms for earlier requests of its connection.** The hosts withheld 39 of the servers' 232 cores,
the tunnel took 36, and slotkv 40.

**The last were last because of their machines.** The two clients with the longest fills, audits and latencies lost 1.4 of their 4 cores to their hosts, and the median client 0.3. One of them set the overall p99: it fell up to 24 s behind
between seconds 290 and 550, with an echo p99 of 370 ms. The limit's own p99 doubled from second 270 on. We did not find out why, or why one server's first migration ended late.

### The history

The generators found no violation, failed operation or unknown outcome in 1.08 billion operations and 244 million audit reads. The recorded history was fetched before the machines were released. It has 307,179 lines, with 35,829
cross-shard writes, and **no violation**. 455 of its requests timed out. The lost server's four primaries had successors within 0.1 s of the first report of their silence, and the checkouts of those seconds were no slower than the others.
This does not explain the two earlier reports, whose histories are gone.

### More servers for each host cost a third more

Since 155816b8 an agent starts four servers on these machines instead of two, so that six busy shards can use the idle cores. Two alternating rounds of 12 s on the same machines, with 6 million keys:

| Build | Server cores | Loops waiting for a core, in cores | Thousand sends/s of the proxies | Echo p50, ms | Checkout p50, ms | p99 |
|---|---|---|---|---|---|---|
| 90c384d5 | 30, 30 | 3.6, 3.6 | 285, 284 | 9, 11 | 211, 126 | 2,654, 606 |
| f81c169a | **39, 39** | **13.2, 13.3** | 412, 394 | 14, 16 | 340, 93 | 1,458, 1,917 |
| f81c169a with `--servers 2` | 29, 29 | 3.7, 3.7 | 301, 301 | 9, 11 | 137, 133 | 549, 836 |

**That is a regression in CPU time, and the table above includes it.** The latencies are too noisy to rank. The [default](default-server-count.md) has since returned to two for these machines.

### The opening minute

One run of 70 s on the same machines and build, with 6 million keys and `--opening-minute`. It had no violation, but **it collapsed**: 522,000 operations/s were served, checkout p50 was 13 s and grew
throughout, 23,103 operations failed after 30 s of `OVERLOADED`, and 14,585 writes had an unknown outcome. Most requests were shed even before the burst. Servers and proxies were mostly idle, at 23 and 5 cores,
and the hosts withheld 63 of the servers' cores. The three hot slots start on one shard, whose primary is the likely limit. We did not examine it, or whether hot-slot spreading acted. Twice the keys were not run.

```sh
$run measure --name opening --proxy --preload --shard-keys 50000 --duration 70 -- --connections=16 --opening-minute
$run measure --name full --proxy --preload --transfers --duration 720 -- --connections=16 --transfer-pattern=sweep
```

## Where the requests wait

30 servers with 8 cores, 16 clients with 4 cores, 60 million keys, 1.5 million operations/s with transfers. Single runs of 10 to 20 s of build 90c384d5. The rows
after the first have a proxy without profile-guided optimization, which logged each request that held up its connection for over 8 ms.

| Change | Checkout p50, p99, ms | Limit | Ordered echo | Mean at the node, ms | Mean until the reply leaves the proxy |
|---|---|---|---|---|---|
| None | 83, 389 | 22, 124 | 42, 200 | 24 | 89 |
| None, with that log (two runs) | 77, 565 and 55, 721 | 22, 148 and 18, 133 | 34, 180 and 21, 330 | 26, 24 | 82, 81 |
| No transfers | 80, 885 | 19, 125 | 28, 140 | 26 | 76 |
| Ticks of 6 ms | 128, 909 | 23, 189 | 40, 240 | 40 | 134 |
| Proxies send at most every 5 ms | 112, 512 | 18, 147 | 41, 180 | 30 | 112 |
| `slow-host-threshold-ms 4` | 81, 606 | 22, 136 | 30, 170 | 28 | 82 |
| 4% of the rate, no transfers (the optimized proxy) | 13, 182 | 8, 70 | 17, 120 | 10 | 21 |

- **A request is near the limit when its node answers, and then waits two to three times as long for earlier ones.**
- **81 to 91% of that waiting is for a primary's first answer**, and 4 to 11% for a replica's. Requests that the proxy had held, retried or run across shards are the rest.
- **Three of the 30 servers cause 51 to 75% of it.** Their hosts withheld up to 5 of their 8 cores. A sleeping thread lost 20 to 30% of its time there, and 3 to 5% on a quiet machine.
  The same machines stayed noisy for minutes.
- We expected the tunnel's load to cause the stalls, and were wrong. The hosts withheld 41 cores at 4% of the rate and 44 at the full rate, and halving the proxies' sends gained nothing.

Slow-host eviction misses most of these machines. It needs delays for over half of the time, and two healthy witnesses. When it did act, balancing
returned a primary 2 s after the hold-off, and that primary then stayed for 56 s. In one group, all three machines were noisy.

An attempt to place the primaries by hand showed nothing: we assumed that consecutive servers share their shards, but `cluster create` had formed other groups.

## Moving primaries away from frequent stalls

`experiments/often-delayed-primaries.patch` counts the samples of the last 10 s in which all links of a member were delayed. A primary with at least 20 of 200,
and twice as many as another voter, moves. One cluster, in this order, with runs of 15 or 20 s:

| Rule | Checkout p50, ms | p99 of the median client | p99 of all | Limit's p99 |
|---|---|---|---|---|
| Off | 87 | 299 | 336 | 136 |
| Delays of 20 ms | 53 | 157 | 434 | 116 |
| 10 ms, as in the patch | 45 | 128 | 324 | 136 |
| 10 ms, in 10 samples | 45 | 127 | 248 | 111 |
| Off | 64 | 211 | 344 | 154 |
| 5 ms | 48 | 248 | 397 | 124 |
| Off | 64 | 183 | 336 | 124 |
| 10 ms | 45 | 201 | 324 | 148 |

**The median falls by about a third, and p99 hardly moves.** One to three noisy *client* machines set it. The worst had a p50 of 150 to 200 ms, and an echo p50 of 30 to 38 ms, where
the others had about 7. Each client has 6% of the checkouts.

It was not adopted, because it also moves primaries without a gain. Among 96 uniformly overloaded one-core machines it caused 44 elections in 16 s. Three stricter versions, on the
links' delay above its constant part, each failed in the simulator: they moved primaries under uniform jitter, or let balancing return them. The members disagreed by a factor of two or
more about the same machine. We suspect the reason is that a sample needs a delay at both ends of both links at once, which depends on the phases of their reports. Counting stalls for each link, and
solving the triangle for each member, should avoid that. It was not built. The balance planner must also know the verdict, which the map does not carry.

## Scale-out

96 servers with one core and three nodes, and 24 clients with two cores, as four clusters and as one. Each client has 2,048 operations in progress on 16 connections. The control, `echo-rate`, has the same
window and order of replies, but no replication, disk or commands. It runs with sends every 2, 4, 8 and 16 ms, and the best counts. Three alternating rounds of 6 s, and 2 s for the echo:

| | Four clusters of 30, thousand operations/s together | One of 120 | Share |
|---|---|---|---|
| **Echo** | 6,175, 6,443, 6,235 | 2,205, 2,515, 2,641 | **36, 39, 42%** |
| 90c384d5 | 831, 860, 861 | 407, 412, 442 | **49, 48, 51%** |
| Servers of 35005ed8 without profile-guided optimization, the same proxies | 835, 841, 823 | 385, 515, 326 | 46, 61, 40% |
| The same servers, and their proxies with `experiments/congested-send-spacing.patch` | 872, 931, 894 | 347, 461, 422 | 40, 50, 47% |

**The target of 80% is missed, and the echo misses it by as much.** On an earlier set of machines the echo kept 54%, and slotkv 49 to 55%. The echo is six times as fast, so this does not show that slotkv
would scale on a better network. It shows that these machines cannot tell.

The servers' cores are saturated at both sizes: the tunnel takes 40%, steal time 24% and slotkv 17%, and the loops wait for the core half of the time. A client's window is spread over four times as many
servers, so a send to a server carries 2.6 operations instead of 6.5. An ordered connection also waits for the slowest of 96 machines instead of 24.

Single runs on that earlier set, in thousand operations/s:

| Change | Four of 30 | One of 120 |
|---|---|---|
| None | 920, 980 | 508, 477 |
| No transfers | 1,199 | 635 |
| A proxy sends to a server every 16 ms at most | 1,125 | 627 |
| Its sends are half of the latency apart | 1,031 | 602, 608, 577 |
| The same with ticks of 16 ms | | 753 |
| The same spacing with the rule for frequent stalls | 1,084 | 574 |
| 16,384 in progress | 4,068 | 1,474 |
| The same with sends half of the latency apart | 3,821 | 2,016 |

These suggested the patch, which spaces the sends once a request waits 8 ms longer than the least round trip. **The alternating rounds did not repeat the gain at 120 machines**, so it was not adopted.
Long ticks are the best lead: they cut the commits to a third, and the steal time from 22 cores to 5. So on a one-core VM the steal time is mostly a limit on its own CPU time. A tick that
follows the queueing delay would have to leave the first question's machines alone, where 6 ms were worse.

More than 120 machines were not run, since 120 do not scale.
