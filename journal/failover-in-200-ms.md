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
At 20,000 operations/s on a loaded machine, two pauses stalled checkouts for 158 and 176 ms. **False elections are unmeasured**, both under overload and at 5% packet loss:
the kernel of that machine lacks netem.
