# The order of a connection's requests through the proxy

The proxy promises that a connection's requests take effect in order on each shard. Its scripted tests passed, and so did
the history checker on real processes, whose clients do not pipeline. The simulator's clients do. Sending two of the
three through a proxy, with the checks unchanged, found three faults.

| Fault | Seeds | Cause | Fix |
|---|---|---|---|
| A later request overtook a script without declared keys | About half | The script went to an arbitrary shard, and was redirected after the next request had run | It runs alone on its connection |
| A transaction ran 100 to 700 ms late, after later requests | 4 of 400 | Its script used an undeclared key of another shard. `EXEC` answers `MOVED` there, which the proxy retried until the slots met or the timeout passed | The redirect's slot joins the route, which gives `CROSSSLOT` at once |
| `EXEC` succeeded although the key had changed since the read after `WATCH` | 1 of 1,000 | A refusal pushed only the refused slot. With half of a handoff in its map, the proxy sent `WATCH` to the old owner and the read to the new one | A refusal pushes all slots of the new owner, once per link and map version |

The watched key in the third was a HyperLogLog, so the first guess was that `PFADD` signals no watch. That was wrong; a log
of the proxy's sends showed the two destinations.

## Options not taken

- **Run every script alone.** That would also order undeclared keys on another shard than the declared ones, but it
  would serialize the checkouts of a multiplexed client. Such a request fails unless a migration joins its slots while it is in
  flight. So the order is promised for declared keys, and a proxied transaction in the simulator declares its journal key.
- **Serialize for a while after each change of the map.** It has no safe duration, and slots move throughout an on-sale.

## One invariant

The checks above depend on the map, and testers [reordered writes](bugs/proxy-reordering-in-migration.md) in 60 of 60 migrations. No map
can prevent that, because a slot can move after the later request has run. One shard at a time for each connection would end
pipelining. So a request is never sent where a later one has run, and gets `TRYAGAIN`. That also orders undeclared keys.

To avoid those errors, a primary announces its migrations, and requests for the target wait behind those for a departing slot.
One connection sent 5,000 transactions per second, in open loop, over 60 slots of three shards with agents. Five of the slots moved 100
times in each of three alternating runs. The client was in Python and the machine was shared, so latencies show only large changes.

| Proxy | Failed transactions in 300 handoffs | p50, ms | p99, ms |
|---|---|---|---|
| 0.2.0, which reorders | 0 of 107,950 | 3.0 to 3.3 | 9.5 to 18.4 |
| With the invariant and announcements | 0 of 113,975 | 2.8 to 3.5 | 11.3 to 21.7 |

## Measuring the stall

With the applications' retry delay of 20 ms, the slowest purchase took 19 to 63 ms longer than the server's outage. A write
in flight gets `UNKNOWN`, and the delay then adds to the stall. The proxy holds a retry until a primary serves, so the plain
clients wait only 1 ms.

## Checks that could not fail

Seeded bugs exposed two weak tests. The history on real processes missed a resent write, because few writes were in flight at
a failover. It now also closes links under load, and found 70 and 102 duplicates in two runs. The test of a slot that leaves and
returns passed without the mechanism, because a refusal had advanced the client's position.
