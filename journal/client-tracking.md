# Client tracking

## The problem

The seat map is the most-read key, and clients could not cache it. A cached value must be invalidated or its connection closed, although
reads see uncommitted state, slots move, replicas lag and proxies stand between clients and nodes.

## The decision

The node that runs a read records it, and the record leaves that node's table only with an invalidation that follows the reply. The
state machine shows the table every committed entry. Whenever that chain may be broken, all keys are invalidated.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The source of changes | The effects of committed entries | Keyspace events. The primary logs them only on demand, so each first read would wait for a negotiation, the log would grow, and imports and `FLUSHALL` have none |
| Where a proxy's reads are recorded | On the node, which is told the client before each request | In the proxy, fed by a feed of changed keys. Unfiltered, each proxy would get every write of the cluster. Filtered, each new key needs a barrier. A proxy also sees neither the undeclared keys of scripts nor deadlines |
| After a fault | Invalidate all keys | Resuming by a cursor. A cache can be refilled, unlike a missed message, so a history buys little. Closing would make running writes unknown |
| Expiry | Each record has the key's next deadline | Waiting for the deletion, which can lag by 50 ms, by seconds in a backlog, and for ever without a quorum |
| A write that precedes the read in one batch | Records have positions within entries | Invalidating anyway is safe, but a pipeline that writes and reads would never cache |
| An invalidation behind a slow reply | After 250 ms, one of all keys overtakes it | Always sending twice changes what Valkey's clients see after their own writes |

These alternatives were reasoned about, not built. While no client tracks, a request costs two tests of a pointer, and a batch or an entry one or two of a counter.

## What failed on the way

- The proxy opened its channel between opening a request's circuit and using it. A node requires circuits to be first used in order, and
  closed the link each time. Only the test with a subscriber had no idle circuit to reuse.
- A replica invalidates by its upper bound of the primary's time, which is a heartbeat gap ahead. The first test expected the exact deadline.
- redis-py 7.4.0 enables its cache only if `HELLO` names the server `redis`, of version 7.4 or later.

## Valkey's tests

`unit/tracking` of 9.1.0, without `FUNCTION FLUSH` and the three tests that need `DEBUG`. For the proxy, the `CONFIG SET` of its cleanup was made optional.

| Server | Passed | Failures |
|---|---|---|
| Node | 58 of 59 | One needs eviction |
| Proxy | 54 of 59 | The same. Two need `CONFIG SET`, and two need `tracking_total_keys` and `tracking_total_items` in the proxy's `INFO` |

## Indications

One run with one Python client on a loaded, shared machine. The time is from the writer's reply to the invalidation, so it is a lower bound of that from the commit.

| Reader | p99 in ms |
|---|---|
| On the primary, default and `BCAST` | 0.11 and 0.09 |
| Through a proxy | 2.2 and 0.15 |
| On a replica | 5.0, with a median of 2.2 |

A replica misses the target of 2 ms. It probably waits for the primary's next message to learn of the commit, which was not investigated. The cost of
the unused feature was not measured. 600 simulated seeds from 934000000 pass, and both seeded bugs fail within 7 seeds.
