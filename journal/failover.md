# Failover time

The targets for the longest checkout stall are 100 ms when the primary is killed and 700 ms when it goes silent.

Safety uses no lease, so a reset link can start a pre-vote at once. Both replicas then start at the same
instant, which would split the vote. A random delay would add its length to every failover. Instead a node that
grants a pre-vote withdraws its own, unless the logs are equal and it has the higher ID. In 300 simulated kills
and 300 simulated power losses, each election took one term.

Real processes at 100,000 operations/s, eight runs each, on three cores of an overloaded machine:

| Version | SIGKILL, median and range | SIGSTOP, median and range |
|---|---|---|
| Timeout of 450 to 600 ms | 35 ms, 25 to 152 | 750 ms, 651 to 1,394 |
| Timeout of 450 to 525 ms, load generator fixed | 30 ms, 20 to 35 | 523 ms, 500 to 553 |

The first row looked like a timeout that was too long. The server logs showed a new primary after 497 and
514 ms, in runs whose stalls were 705 and 639 ms: the load generator queued its oldest operations behind the
backlog (`load-generator-failover.md`). With the narrower range the logs showed 456 and 493 ms, so that change
alone gains about 30 ms. After SIGKILL they showed 7 and 16 ms.

The 100 ms heartbeat costs an idle primary 0.41 to 0.45% of a core and a replica 0.26 to 0.30% on that machine.

## Split votes after a one-way partition

Seed 888 had no primary for over 2 s. The primary could send but not receive, and stepped down after 0.9 s. Its
pre-votes then used up both replicas' rate limit on withdrawing, so neither withdrew for the other, and two
consecutive votes were split. The limit is now per candidate. With only that change, the seed's log is identical up to
the first of these elections, which succeeds. With 3 ms of network delay, 21 of 100 simulated partitions needed more
than one term before, and none does now.

## Recovery times of cluster clients

Eight buyers compete for seats on two shards. A purchase is a hold, a cart transaction, a checkout
script and a read with replica reads enabled. A step that fails is retried after 20 ms. The table
gives the slowest purchase in ms, as the range of three runs on loopback on a shared 32-core virtual
machine. The build preceded 0.2.0, and had an `election-timeout-ms` of 450 instead of 300. No seat was sold twice.

```sh
/usr/bin/python3 -m pytest tests/clients/test_applications.py --full-size -rP
```

| Client | Migration of 4,096 slots | `CLUSTER FAILOVER` | Primary killed | Primary paused |
|---|---|---|---|---|
| redis-py | 69-110 | 68-104 | 100-163 | 1,035-1,086 |
| redis-py, RESP3 | 72-75 | 54-103 | 101-133 | 1,033-1,050 |
| redis-py, asyncio | 165-190 | 94-218 | 176-199 | 1,164-14,209 |
| ioredis | 58-135 | 56-59 | 155-365 | 1,134-1,170 |
| node-redis | 56-98 | 46-78 | 102-117 | 2,251-2,540 |
| valkey-glide | 58-102 | 64-71 | 40-1,290 | 2,522-2,564 |
| go-redis, not in CI | 15-24 | 11-17 | 83-230 | 3,123-3,150 |
| rueidis, not in CI | 8-13 | 6-10 | 107-1,003 | 1,577-1,850 |

A paused primary is replaced after about 0.33 s at the present default. The rest of that column is the client's timeouts.
In about one run in ten, redis-py, synchronous or not, takes 14 s: one timeout for each attempt.

## Recovery times of plain clients

Give the client only the proxy's address. rueidis also needs `ForceSingleClient` for
multi-slot transactions. A write that a failover interrupts gets its real reply, with few exceptions.
Retry an idempotent write at once after `UNKNOWN`: the proxy holds it until the next primary serves.

BullMQ 6.9 runs unmodified. Put a hash tag in each queue's name, as in `{orders}`.

**Give go-redis 9 `MaxRetries: -1`.** By default it resends a whole pipeline whose first reply is `TRYAGAIN` or `CLUSTERDOWN`, so
a failover can apply the later writes of that pipeline twice, without an error.

Here the checkout is one transaction over two slots of a group, with a script and `RANDOMKEY`, and a failed step is retried
after 1 ms. The last two columns give the slowest whole purchase minus the server's outage, in ms, as the median and range of five runs
on an overloaded 32-core machine, with the `election-timeout-ms` of 0.2.0 (180).
Direct connections, polled every millisecond, measured that outage: 8-30 ms after a kill and
184-220 ms after a pause. No seat was sold twice, and a rebalance delayed no purchase by more than 83 ms.

| Client | Source in CI | Primary killed | Primary paused |
|---|---|---|---|
| redis-py 7.4 | conda-forge | 15 (7 to 35) | 10 (6 to 28) |
| ioredis 6.2.0 | npm | 7 (2 to 8) | 0 (-4 to 3) |
| node-redis 6.4.0 | npm | -2 (-3 to 3) | 0 (-2 to 12) |
| go-redis 5.2.9 | Debian 12 | 6 (1 to 19) | 2 (-6 to 11) |
| go-redis 9.24.1 | Not in CI | 3 (-2 to 9) | 4 (0 to 20) |
| rueidis 1.0.81 | Not in CI | 9 (-5 to 20) | 1 (-6 to 9) |
| Jedis 8.1.0, `JedisPool` | Not in CI | 4 (-4 to 18) | 8 (5 to 14) |

CI installs only from those three sources. The other clients ran the same test, built from their release tags.
