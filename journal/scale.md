# Runs on separate machines

These runs precede 0.4.0, whose runs are in [separate-machines.md](separate-machines.md). [The last part](#final-figures-before-040) has the hardware and
the final figures. Every other figure is from a single run.

## Eight shards on six machines

At the full on-sale's ratios (100,000 operations/s, with transfers) checkout p99 was 50 to 54 ms, against
a limit of 12 ms. `top` showed 0.9 cores in a machine's four nodes and over 1.2 in its network tunnel.
Runs of 5 s separated the causes:

| Operations/s | Change | Requests per write | p99, ms |
|---|---|---|---|
| 10,000 | | 1.0 | 8.8 |
| 50,000 | | 1.1 | 13.4 |
| 100,000 | | 1.3 | 16.6 |
| 100,000 | Half the generator threads, sending every 2 ms | 3.1 | 11.6 |
| 10,000 | Migration of 20 slots | 1.0 | 26.9 |

Waiting longer in the client lowered the latency, because it saved packets. The first suspects for the
last row were gossip and the handoff's write pause, but too few requests meet either. It was the copy.
Changing `migration-window-size` (and `transfer-batch-size` with it) during one run at 40,000
operations/s gave these p99 ranges of single seconds, at one generator:

| 2mb | 256kb | 64kb | 16kb |
|---|---|---|---|
| 25 to 42 ms | 10 to 15 ms | 9 to 11 ms | 8 to 11 ms |

The fault run had a p99 of 30 to 160 ms even between faults. The recorder sends `KEYS` to shards with
500,000 keys, which probably contributed, so it got `--scan-only`. After a machine was destroyed, the
new primaries needed 0.2 to 0.9 s to commit their first entry, beside unpaced migrations and
checkpoints. One stall of 2.5 s, while a machine without primaries was paused, has its probable cause
in [lagging-replica.md](lagging-replica.md).

## 120 shards on 180 machines

We expected the hottest slot, with 6% of all traffic, to saturate one machine's tunnel. That was
wrong: uniform traffic had a p99 of 158 ms and the skewed traffic 147 ms. The generators' machines were
the busiest, each with 20,000 single requests a second to 180 machines. Timing TCP handshakes
showed that the network alone had most of that latency, so the round-trip script now uses them
instead of `PING`. More generator machines were not tried.

The import reached 38.3 of 42.9 GB. The generator sent one 64 KiB batch per round trip, and on the
slowest machines a job took twice its planned time. Batches now grow to 1 MiB when a job is late. The
next run committed 9.6 of 10.7 GB in 150 s through four faults, the same share, so the gain is not
established. The long run was not repeated.

Not explained at the time:

- In the fault run, a second's longest checkout was about 1 s between the faults, against about 0.45 s
  in the long run. It had four times the rate of migrations and import commits.
- Four replicas on machines without a fault needed a snapshot, all during or just after an audit.

## Scale-out

The 30 and 120 machines ran at the same time, and the 1,000 afterward with the same build. Each was
run once, and nothing was tuned between them.

84 of the 200 reports of the largest run exceeded a size limit on copying and were lost with the
machines. They should have been merged there first. The loss depends on a report's size, so the rest
may be a biased sample. One figure casts doubt on the extrapolation: the servers' CPU time was 0.095
cores per machine against 0.18 at the smaller sizes. The monitor skips a node that takes over 500 ms
to answer, so it may have missed many.

After the crash, the 45 slowest of 240 restarts were all on 15 of the 26 machines with a shard that
had lost its quorum. Generators probe such a shard every 2 to 100 ms. A loading node refuses `AUTH`
too, so each probe was a new connection. [loading-responder.md](loading-responder.md) has the fix.

## Isolating the causes

The first full run had a checkout p99 of 162 ms on 945 cores. The second had 23 ms on 442. The generator now
names each second's longest checkout, and `benchmarks/host_load.py` records every machine's second.

### Latency

Twelve shards on twelve machines with 3 cores, four generators, 150,000 operations/s:

| Generators | Packets/s at a generator | Retransmissions/s there | p99, ms |
|---|---|---|---|
| All shards, 4 connections each, every 0.5 ms; transfers; the older server | 120,000 | 343 | 113 |
| All shards, every 2 ms | 78,000 | 39 | 30 |
| Partitioned, every 1 ms | 45,000 | 0.3 to 3 | 19 to 20 |
| Partitioned, every 2 ms | 28,000 | 0 | 17 to 18 |
| The same at 5,000 operations/s | 7,700 | 0 | 13 to 17 |

The second row's run reported missing keys, because it wrongly reused a preload with another partition count.

We had blamed the network alone, but one machine with high steal time set the tail. The correlation between a
second's p99 and the highest steal of any machine was 0.63, 0.79 and 0.87 in three runs. Retransmission timeouts
played no part: the first row had none. Its longest checkout took 304 ms, so the stalls of 1 s were not
reproduced. They were absent from the second full run, where the median second's longest took 64 ms. Several
changes lie between the runs, so we cannot say which removed them.

There was little to save in the server. With one client at 12,500 operations/s, a shard exchanged 3,039 packets
per second with it and 1,621 among its members, and 1% were bare acknowledgements.

Earlier "partitioned" runs were independent generators, which evened out the load. `--partitions` keeps one
Zipf distribution, and so breaks at 6 million operations/s where those runs did not.

### The import

Independent draws of the 20% aborts explain about one point of the missing 11%, by calculation. We attribute the
rest to round trips of 30 to 100 ms with one batch in flight. With short round trips and evenly spread aborts, all
40 GiB committed. The fault run again reached only 87%; there, each job also waited for a migration of slots that
held the first run's import.

### Scale-out

Comparing different machines was a mistake. The same 120 machines, as four clusters and then as one, showed 96 to
103% with pipelining, where the first comparison had shown 89%. Our suspects were gossip and the stored map. At
that size they cost nothing measurable: 532,000 operations/s before limiting them, and 533,000 and 504,000 after.
They should matter at 1,000 machines ([gossip.md](gossip.md)), which were not run again. Without pipelining, echo
servers fell to 64% and slotkv to 77%.

At 1,000 machines the median reply took 102 ms, above the generator's 50 ms before it probes all members of a
shard. That probably deepened the fall to 31%. The timeout now follows the mean reply time.

### Creation

Creation did not get faster. On eight cores, 900 nodes took 3.9 to 4.0 s with build 48553b9 and 2.9 s with
ac7e95e, three alternating runs each. The CLI used only 0.6 s of CPU time, so keeping all its connections showed no
gain on loopback. The servers used 22 s before and 30 s after, much of it on flooded shard records. We suspected
that the gossip rate limit encoded each push once per neighbor, but encoding it once changed little.

The probable cause is the short time slice of the event loop and the log thread. When a hundred nodes share a
core, each wake-up can preempt another node. These are 300 nodes on three cores and tmpfs, in rotated order on a
busy machine, as the median (range):

| Build | Runs | `cluster create`, s | Thousand context switches |
|---|---|---|---|
| ac7e95e | 10 | 1.75 (1.33-2.91) | 19.7 (17.7-33.1) |
| ff629f4 | 11 | 1.97 (1.63-3.06) | 27.6 (25.4-47.3) |
| ff629f4 without `sched_setattr` | 6 | 1.74 (1.52-2.32) | 20.7 (18.5-35.0) |

The ranges overlap, and 900 nodes were not run again. Three more runs gave no figure: twice a server exited at
its start, and one `create` of ac7e95e failed. Their output was not kept, and a port conflict is
only a guess. The time slice stays, because it shortens the latency tail on a core of the node's own.

### Clocks

A rehearsal's history had 58 reads of expired holds. The ten that were printed came 26 to 52 ms late, each while a
member was down. The machines' clocks differed by up to 70 ms, and we first blamed them alone. But the shard
also followed the earlier of two clocks, which [shard-clock.md](shard-clock.md) corrects. The full run had both that
fix and synchronized clocks.

### One machine

On an idle machine, 360 nodes saturated their one disk, and three runs had 79, 6 and 79 elections. Handovers for
a lagging disk were then disabled on a congested disk, and two runs had 2 each. An earlier run on a busy machine
had none, at 584,000 operations/s.

To see why a primary falls silent, a temporary patch made the watchdog log the event loop's kernel stack. One run
of 360 nodes on 20 cores and tmpfs had no election, but iterations of up to 474 ms, and 107 samples:

| Samples | State | Busy signal |
|---|---|---|
| 59 | An iteration over 200 ms that still got 2% of a core | Sent |
| 26 | Such an iteration in `mmap`, `munmap` or `madvise`, probably waiting for a preempted prefault thread | Not sent |
| 9 | Such an iteration that was runnable but starved | Not sent |
| 13 | The watchdog itself did not run for 300 to 458 ms | Late |

[false-elections.md](false-elections.md) has the fixes. The prefault threads turned out not to be the cause.

## Final figures before 0.4.0

Everything in this part was **measured** on real processes, once each unless a range is given. Each
section names its build. The figures for 3,000 nodes are **simulated**, and are in
[gossip.md](gossip.md).

The machines were AMD EPYC virtual machines with 4 GiB for each core, whose speeds can differ by a
factor of two. Their hosts withheld up to two thirds of a machine's CPU time (*steal*). Their network is
a user-space tunnel that runs on the machines' own cores, and used about as much CPU as slotkv or more.
So these runs say much about correctness and little about the latency on a data-center network.

### Beside Valkey

Build 24996f1 ran 18 shards of 100,000 keys on 6 servers with 8 cores. Six multiplexed clients sent 225,000 operations/s to all
shards, without transfers. Cells are the median (range) of three alternating runs of 5 s.

| System | Thousand operations per CPU-second | With all kernel threads | Checkout p99, ms | Echo p99, ms |
|---|---|---|---|---|
| slotkv | 55 (47-62) | 30 (28-32) | 33 (26-33) | 16 (14-16) |
| slotkv, built with a fixed tick of 2 ms | 41 (39-48) | 26 (26-28) | 33 (28-36) | 20 (19-21) |
| Valkey 9.1, `WAIT 1`, no disk | 35 (34-35) | 25 (25-26) | 67 (60-79) | 18 (16-21) |

Most of the kernel threads' time is the tunnel's. **The target of twice Valkey's operations per CPU-second is missed.**

### The full on-sale

Build 1e49513 ran 360 nodes on 120 machines with 3 cores, and 40 generators on machines with 2 cores,
at default durability. An idle round trip had a median of 2.1 ms and a p99 of 5.9 ms. Clocks were kept
within 3 ms. Three settings suit this network:

- **Buyers are routed to application servers by section** (`--partitions 40`), so each generator uses
  about three shards. The cluster still gets the same skewed traffic.
- Generators send every 2 ms, which gave 8.4 requests per write. The latencies include that wait.
- `--replica-coalescing-us 1000` keeps the second replica close, in case the first is descheduled.

| | Target | Measured over 600 s |
|---|---|---|
| Operations/s | 1,500,000 | 1,511,913 |
| Transactions/s | 50,000 | 50,365 |
| Reads on replicas | 70% | 70% |
| Preloaded keys | 60 million | 60 million |
| Migration | 300 slots | 300 slots, moved ten times on average |
| Import over 2,000 flapping connections | 40 GB | 40 GiB committed after 533 s, with 161,497 reconnects |
| Checkout p99 | 11.4 ms: 5 ms plus three round trips | **23.3 ms**; p50 7.0 ms, maximum 248 ms |
| Violations, failed operations, elections | None | None, in 907 million operations, 261 million audit reads and a recorded history |
| Server CPU | | 74 cores, or 20,400 operations per CPU-second. The tunnel used 72 more |

**The latency target was missed.** These machines missed it even at 3% of the load, and the tail follows
their steal time. This table groups each generator's seconds by the highest steal on its own machine and
those of its three primaries:

| Steal, as a share of the machine | Below 2% | 2 to 5% | 5 to 10% | 10 to 25% | Over 25% |
|---|---|---|---|---|---|
| Share of the checkouts | 3% | 19% | 32% | 39% | 8% |
| Checkout p99, ms | 13.8 | 15.5 | 17.4 | 22.3 | 48.6 |

#### Faults

A further 125 s at the same load, with 412 migrations. Imports committed 7.3 of the planned 8.3 GiB.
That build had an `election-timeout-ms` of 450 instead of 300.

![Throughput and checkout latency through four faults](scale-faults.svg)

| Fault | Primaries lost | Longest checkout | p99 of that second | Caught up after its return |
|---|---|---|---|---|
| Power loss of one machine for 5 s | 1 | 547 ms | 21 ms | 5 s |
| One machine paused for 10 s | 1 | 551 ms | 25 ms | Not timed |
| Six machines isolated for about 9 s | 6 | 548 ms | 262 ms | 20 s |
| One machine destroyed and replaced | 1 | 597 ms | 28 ms | 14 s |

In other seconds, the longest checkout had a median of about 57 ms and a maximum of 163 ms. No operation
failed, and 1,062 writes had an unknown outcome. Neither the generators nor the history checker found a
violation, and the restarted nodes recovered by themselves.

The power loss discarded the unsynced writes of two of that machine's three nodes, including the primary.
The checker's test of listed keys' owners was off, since the generators moved the slots.
[promise-check.md](promise-check.md) has a smaller run with that test and with a power
loss of all machines.

#### What limits the load

Runs of 6 s on the same cluster, without transfers. None had a violation or a failed operation.

| Each generator uses | Offered operations/s | Requests per write | Checkout p50, ms | p99, ms | Server cores busy |
|---|---|---|---|---|---|
| Its own sections | 48,000 | 1.2 | 6.1 | 17 | 23 |
| | 1,500,000 | 8.3 | 6.5 | 24 | 62 |
| | 6,000,000 | 32 | 7.6 | 664 | 73 |
| | 15,000,000; 14,585,000 served | 81 | 9.9 | 2,081 | 85 |
| All sections | 1,500,000 | 2.0 | 68 | 242 | 69 |

- **With routing by section, the hottest partitions break first.** At 6 million operations/s, the median
  generator still had a p99 of 17 ms. The hot ones served 450,000 to 750,000 operations/s each and fell
  behind, with their single threads at 60 to 90% of a core. These runs do not separate that limit from
  the hot primary's.
- **Without it, the generators' tunnels saturate**, at 127,000 packets per second each.

### Scale-out

Each machine had one core. Four fifths ran three nodes at default durability, and the rest one
generator. A shard had 10,000 keys, uniform traffic, 2.5 moving slots and 0.5 MB of imports. Throughput
is that of a closed loop with 64 operations in progress for each shard, over 10 s (15 s at 1,000).

The first two columns are from the same 120 machines, as four clusters and then as one. The last is from
an older build, before db34b3f, and its percentages refer to that build on 30 other machines. It lacks
the limits on gossip and on a loading node's replies, and the generator's backoff.

| Machines (nodes) | 30 (72) | 120 (288) | 1,000 (2,400) |
|---|---|---|---|
| Build | 48553b9 | 48553b9 | Older |
| Idle round trip | 1.8 to 3.0 ms | The same range | 2.4 ms |
| `slotkv cluster create` | 0.3 s | 1.2 s | 26 s |
| Idle CPU of a node, in percent of a core: median, maximum | 0.23, 0.61 | 0.24, 1.03 | 0.22, 0.72 |
| RSS of an empty node, median | 12.7 MB | 13.0 MB | 13.9 MB |
| Consecutive `MIGRATESLOTS`, until one client has seen all nodes agree, median | 34 to 42 ms | 160 ms | 1,013 ms |
| Operations/s per machine, each generator pipelining to its own four shards | 4,668 | 4,462 (96%) | About 3,800 (**83%**) |
| The same, each generator sending single requests to all shards | 1,207 | 930 (**77%**) | About 340 (**31%**) |
| Control without slotkv: single echo requests to all servers | 1,853 | 1,192 (64%) | |
| A tenth of the servers killed for 5 s: longest checkout | 0.15 s; 6.8 s in one cluster | 0.45 s | 29 s |
| From their restart until `slotkv cluster check` passes | 1.6 to 2.2 s | 2.4 s | 29 s |

**The target of 90% is met at 120 machines with pipelining, and was missed at 1,000.** Without
pipelining, the network causes the loss: the tunnel costs more as a machine talks to more peers, and
the echo servers lose more than slotkv does. Another 120 machines with build 6e30a43 gave 97 and 103%,
75%, and 65% for the three rows.

- At 1,000 machines, only 116 of the 200 generators' reports were retrieved, so throughput is
  **extrapolated** and the audit is partial. Six of those generators missed the start of the crash run.
  No report at any size has a violation or a failed operation, and no primary changed before the crash.
- Convergence is an upper bound: it includes one core polling every node from Python.
- The crash came at 400 operations/s for each shard. A shard that loses two nodes waits for them, and
  reconnecting clients slow their restart. With 192 client threads on 120 machines, such shards stalled
  for 6.9 s (6e30a43). Clients should back off from a shard that is down.

### 360 nodes on one machine

[gossip.md](gossip.md) has the start time, idle cost and map convergence. Build 2df0a55
ran the on-sale for 30 s on a VM with 32 cores, with 12 million keys,
300 moving slots and 2,040 import connections:

```sh
python3 -m benchmarks.measure_large_cluster --preload-seconds 35 -- --keys 12000000 --batch-interval-us 5000
```

| | Median (range) of three runs |
|---|---|
| Operations/s, of 1,500,000 offered | 1,348,000 (1,246,000-1,496,000) |
| Checkout p50 | 0.48 s (0.17-1.10) |
| Checkout p99 | 8.8 s (1.8-18.1) |
| Server cores busy | 14.5 (14.3-17.6) |
| Elections | 0 (0-**1**) |

There was no violation and no failed operation, and no primary was considered silent. **One run missed the
target of no false election:** a primary [transferred leadership](../docs/internals/replication.md#failover) because its log writes lagged
behind those of its replicas, which use the same disk. **The machine is over capacity**, so these are not
serving latencies: one disk takes three copies of every write, import and migration.

One run with all 60 million keys (`--preload-seconds 170`, without `--keys`) served 1,315,000 operations/s
with a checkout p99 of 9.7 s. It had no election, no violation and no failed operation.

`slotkv local start --shards 800` starts 2,400 nodes there in 12 to 18 s (b66e813). Every node receives
every shard's first records, so the total work grows with the square of the size.

### The sizing advice of that time

- **CPU.** Messages cost more than operations. A node used 0.17 cores at 12,500 operations/s per
  shard and 0.24 at 122,000. Allow one core for each node, plus the network's cost.
- **Shards.** Use as few as the data and the hottest event need. More shards spread a client's
  requests over more connections, which defeats pipelining. Routing buyers to application servers by
  event or section restores it.
- **Network.** Size it by packets. Without pipelining, each operation takes two between client and
  node, plus replication. One client that sends 12,500 operations/s to a shard in batches of 2 ms
  causes 0.37 for each, replication included.
- **Clients.** Beyond a network's packet limit, clients that send each request at once make it collapse. Use
  [the proxy](../docs/guide/proxy.md), or turn off `TCP_NODELAY` in multiplexing clients ([congestion.md](congestion.md)).
- **Data per node.** Under load, a node with up to about 1 GB restarted in 5 s and was rebuilt in 14 to 20 s.
- **Memory.** Set `maxmemory` to at least 4/3 of the data, since a quarter is the import budget.
- **Disk.** Allow three times the data, for two checkpoints and the log between them, plus 2 GB. A busy
  node keeps using that much ([formats.md](../docs/internals/formats.md)).
- **Placement.** A shard waits while two of its machines are down. If a random tenth of all machines
  fail together, that is expected for 2.8% of the shards.

