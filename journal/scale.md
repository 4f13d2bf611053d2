# First runs on separate machines

docs/scale.md has the hardware and the final figures. Every figure here is from a single run.

## Eight shards on six machines

At the customer's ratios (100,000 operations/s, with transfers) checkout p99 was 50 to 54 ms, against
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
checkpoints. One stall of 2.5 s, while a machine without primaries was paused, is unexplained: the
primaries' logs were on the machine that was destroyed later.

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

Not explained:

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
too, so each probe was a new connection. The likely fix is for a loading node to pace its accepts. It
is not built.
