# Telling a slow host from an overloaded cluster

## Problem

Only silence and a lagging disk moved a primary. On six machines, one with 100 ms of added delay stayed, and checkout
p99 stayed at 207 ms. Syncs of 45 ms were just below the disk rule's 50 ms.

A primary that sees both replicas answer late cannot tell whether it is slow itself or everything is. Only the link
between the two replicas decides that, and Raft never uses it.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Absolute thresholds at the primary | Uniform overload would move every primary |
| A detector in the agent | Nodes use the agent only under light open-loop load, and it knows no shards |
| Permanent probes between all members | 80 more messages per node and second, on nodes that are mostly idle |
| Reports between all members, only while one sees a delay | Chosen. Starting them costs 0.1 to 0.3 s |

Each shard judges alone, and the map combines the verdicts by host. That covers idle shards, and also stragglers:
under a CPU quota the last of six shards needed 2.3 s, but the host had left the map after 1.4 s. Every member judges
every other, so no state moves with the leadership. The two latency probes of [the disk rule](slow-primary-disk.md)
are gone. Its lesson stays, that slow witnesses count with their recent peak.

## What failed

| First version | Symptom | Change |
|---|---|---|
| A member's network delay is that of its fastest link | Simulated loss went unnoticed: the idle link between replicas is mostly fast | The slowest link counts, if every link was slow recently |
| Witnesses are slow only in the sample that shows it | Uniform simulated loss caused 2 to 6 elections a minute in three shards | They stay congested while a tenth of their samples are slow |
| The last sync counts for 1 s | One write of 22 ms evicted an idle primary, in 1 of 500 seeds | 300 ms, which is too short for a verdict |
| An outage is silence | A one-way partition made a member slow, and cost it a hold-off | An outage is a lack of round trips |
| A round trip counts until the next one | A write that was slow on every member in turn made the primary slow | A busy signal discards it |
| Scheduling delay per 4 ms of work | With nine competitors per core, a primary's samples were 2 to 39 ms, around the threshold | Per 8 ms |
| A hold-off also deposes a primary | A recovered primary moved when another member's hold-off ended first | It only bars successors |

Real loss was the worst guess. We expected TCP at 20% loss to stall nearly always, as our simulated link did. A trace
showed stalls of 100 to 700 ms between fast periods of up to 500 ms, so evidence hardly grew, and one primary even
moved to the lossy host for balance. Seconds until the host had left the map, on separate machines:

| Rule | Runs |
|---|---|
| As simulated | 4.5 |
| A stall counts for 300 ms more, and the idle link need only reach the threshold | 1.2, 2.0, 1.8 |
| Also, evidence does not decay within 800 ms of stalls on all links | 1.6, 1.6, 1.4 |

The 30 minutes of overload in `docs/operating/slow-hosts.md` ran before these two changes, as did the first run of each other
fault there. Its one verdict, in the audit, was a scheduling delay of 47 ms against 2 ms. An idle replica's delay says
little about the share of a core that it would get as the primary, so a read-only overload of primaries can look like
a slow host. Comparing whole hosts' run queues would avoid that, and was not tried.

## Silence

The election timeout fell from 450 to 180 ms, and the heartbeat from 100 to 50 ms. That is below TCP's retransmission
timeout, so only elections use it, since they need two silent links. Under uniform simulated loss, three shards still
had 4 to 6 leadership changes a minute. A silence of half the timeout now restores 450 ms for 5 s. The first stall
remains indistinguishable from a silent primary.

An idle node's CPU time rose from 2.1 to 5.0 ms/s (30 nodes, one run each, on a loaded machine). Slower heartbeats on
idle shards would win most of that back, and were not tried.

Overload used to add up to 2 s to the election timeout. It now ends at 650 ms. The longest silence of a live primary in
[the earlier experiments](false-elections.md) was 418 ms.

## A survivor that lags by 1 GB

One replica was paused during 1.1 GB of writes, and resumed as the primary was killed. The election took under 10 ms,
and the rest was the snapshot: 0.19 s with 100 MB of data and 1.9 s with 1.1 GB, in one run each over loopback. So the
target of 1 s is missed above about 550 MB of data, or less on a slower network. [Snapshot speed](snapshot-speed.md)
has the attempts to shorten it.

An acknowledged write needs two copies, and the lagging replica is the only second one. Two ways out were not built:

- Throttling writes to bound the lag lets one slow replica slow the shard, and cannot help with a paused one.
- The replica could acknowledge new entries before it has the state below them. Its log would have a gap, which the
  disk format, the election rule and the verified restart protocol all exclude.

## Measurements of releases 0.2.0 and 0.3.0

Six VMs of two cores ran 12 shards at 78,000 operations/s, which is 70% of their closed-loop throughput. Their network
is a tunnel that uses the same cores, with round trips of 2.4 ms (p99 8.4 ms). Checkout p99 without a fault varied from
20 to 139 ms, so the ratios are rough. Each value is one run, with the timeouts of 0.2.0.

| Fault of one host | Seconds until it has no primary and no reader | Checkout p99 from 2 s on, relative to before |
|---|---|---|
| 100 ms of delay | 1.4, 1.4 | 0.3, 0.7 |
| 20% packet loss | 1.6, 1.6, 1.4 | 1.5, 0.9, 0.6 |
| Syncs of 45 ms | 1.1, 1.1, 1.1 | 1.1, 0.6, 1.2 |
| It runs for 10 ms of each 100 | 1.4, 1.3 | 0.6, 0.5 |
| Nine busy processes on each core | 1.7, 1.9, 1.6, not within 8 | 0.8, 1.9, 2.1, 2.4 |

The last fault is near the threshold, because the kernel prefers lightly loaded nodes to their competitors.

`python3 -m benchmarks.failover` gives the longest checkout in ms on one idle machine, as the median (range) of six runs:

| Version | `election-timeout-ms` | SIGSTOP of the primary | SIGKILL |
|---|---|---|---|
| 0.3.0 | 300 | 334 (319-349) | 11 |
| 0.2.0 | 180 | 211 (195-220) | 10 |

| Fault of one of the six VMs, with the timeouts of 0.2.0 | Longest checkout, ms |
|---|---|
| A host gets SIGSTOP | 273, 246, 286, 246 |
| Its nodes get SIGKILL | 124, 59, 124, 85, where a second without a fault has about 30 to 80 |

If the primary is killed while a replica lags by 1.1 GB, writes wait for a snapshot. Over loopback, that takes 0.2 s with
100 MB of data. With 1.1 GB of 1,000-byte values it takes 1.8 s (1.5-2.3 in six runs on a loaded machine, each during a
checkpoint), and up to 3.5 s under heavy overload. With 8 million 80-byte values (0.8 GB) it takes 1.9 to 3.3 s.
`python3 -m benchmarks.catch_up` measures this outage.

Three VMs of one core, saturated for 30 minutes by a closed loop with migrations, had no election and no verdict.
The audit afterwards, which reads only from primaries, moved one whose host had no CPU time left while its replicas
were idle. With 70 ms of delay and 5% loss on all six VMs, 50 s passed without a verdict or a timeout election.

On one machine, as root, this runs each fault on a new cluster whose hosts are network namespaces:

```sh
python3 -m benchmarks.slow_hosts local --cores 0 1 2 3 --rate 40000
```

On separate machines, use the other subcommands, each of which has `--help`:

1. Run `serve` on each host, then `create` and `peak` on a client.
2. Run `record` on the client at 70% of the peak.
3. Meanwhile run `inject` on any host but the last, or delay or drop its packets for 8 s, as with `tc netem`.
4. Give `report` the times of the faults.

## Details as of 0.4.0: detection

A member is `healthy`, `slow` or `down`. While any member of a shard sees a delay that
reaches the threshold, all exchange reports every 50 ms. A member's delay is the longest of three signals:

| Signal | Measured as | Not counted, since it would follow a primary to any host |
|---|---|---|
| Network | The round trip, if all the member's links have been slow in the last 800 ms. Loss shows as stalls, and one of 100 ms counts for 300 ms more | Slow commands at either end, and 1 ms per 32 KiB in flight |
| Disk | The duration of a log write | 1 ms per 32 KiB written |
| CPU | The event loop's wait for a core, per 8 ms of work | The work itself |

A sample is bad if the delay reaches the threshold and four times the delay of the other voters and the link
between them. If those often reach the threshold too, their longest delay of the last 5 to 10 s counts. A member is
slow once bad samples outweigh good ones by 1 s, or by 450 ms for a primary whose syncs take 100 ms.

So uniform overload, a slow observer, one bad link and a single pause make nobody slow. Neither is a member judged
while another of three is down or slow. A delay
that affects only clients is not seen.

If at least two nodes of a host, and at least half, are slow, its other nodes are treated alike.

A member stays slow for the hold-off. Each relapse within ten minutes doubles it, up to 64 times.
