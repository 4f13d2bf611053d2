# Runs on separate machines

docs/operating/sizing.md has the hardware and the final figures. Every figure here is from a single run.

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
