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
