# A silent primary in 200 ms

Writes resume about 345 ms after a primary goes silent. The target is 200 ms without false elections. **The default stays**, and the target needs
`--heartbeat-interval-ms 25 --election-timeout-ms 150`. No lease or safety rule depends on either.

A replica cannot tell a dead primary from a machine that stalls. With 200 ms, including the jitter and the election, every stall of over 150 to 175 ms is an election.
Virtual machines with steal time stalled for 50 to 300 ms on twelve real servers, and live primaries were silent for up to 298 ms on an overloaded one
([false-elections.md](false-elections.md)). So no timeout meets both halves of the target there.

| Option | Verdict |
|---|---|
| Halve both defaults | False elections on such machines, and twice the idle heartbeats |
| Heartbeats as datagrams from the watchdog | Avoids TCP's retransmission timeout, but a stalled machine stops the watchdog too. Not built |
| A short timeout only after seconds without a stall | The first stall of each calm period still elects. The settings give this already: a silence of half the timeout raises it to 450 ms for 5 s |
| **Leave the choice to the operator** | For machines with dedicated cores |

`FastFailoverTest` simulates those settings. `benchmarks.failover --server-flags` measures the stall, and `--false-election-seconds` counts elections without a fault, as under netem.
At 20,000 operations/s on a loaded machine, two pauses stalled checkouts for 158 and 176 ms. The kernel of that machine lacks netem, so false elections
are measured only in the simulator.

## False elections in the simulator

[`false-election-counts.patch`](../experiments/false-election-counts.patch) counts the changes of term of one shard without a failed member, with slow-host
eviction and the balance off. Each figure is the sum of six seeds of ten simulated minutes: first for an idle shard, then with 100 writes/s.

| Condition | Default | 25 ms and 150 ms |
|---|---|---|
| None | 0, 0 | 0, 0 |
| 5% of the messages are dropped, as datagrams would be | 0, 0 | 0, 0 |
| 5% of the messages stall their link for 200 ms, doubled at each further loss | 11, 15 | 8, 13 |
| Each event loop computes for 50 to 700 ms, once a second on average | 0, 0 | 0, 0 |
| A CPU quota stops each process for 90 of every 100 ms | 0, 0 | 0, 0 |
| Each process pauses for 50 to 300 ms, every 10 s on average | 8, 2 | 168, 175 |

The two models of loss should bracket TCP: the first has no head-of-line blocking, and the second has no fast retransmit. So "no false election at 5% loss"
is not shown for either setting. We expected the short timeout to be much worse there, and it was not. Presumably constant silences keep it raised to 450 ms,
which would also forfeit the fast failover; that was not measured. Overload elects with neither, because the watchdog signals liveness.

Rare pauses decide the matter. With the short timeout, almost half of a primary's 360 pauses in an hour are elections, against 1 to 2% by default. The default stays.
