# Reconnects to a loading node

## Problem

On 1,000 one-core machines, restarted nodes took up to 17 s to load against a median of 1.5 s. All slow
ones shared a machine with a shard that had lost its quorum. A loading node refuses `AUTH` too, so each probe
of 200 generators was a new connection.

## Loopback does not show it

`python3 -m benchmarks.measure_restart` restarts a node with 4 million keys on one core, while 200 clients
reconnect. Three alternating runs on a busy machine:

| Replies | Ready after, s | Refused connections |
|---|---|---|
| At once | 3.4, 2.9, 2.6 | 11,572; 9,411; 8,876 |
| In paced rounds | 3.7, 3.1, 2.8 | 1,064; 864; 864 |

A loopback connection is too cheap to matter, and the paced runs were even slightly slower.

## Separate machines do

192 generator threads used 96 shards on one-core machines. Four machines were killed for 5 s, so that six
shards lost their quorum. One run each:

| | Load times of 12 nodes | Longest checkout | Packets/s into a machine while it was down |
|---|---|---|---|
| Before | 1.3 to 2.8 s | 11.5 s | 27,000 to 29,000 |
| Paced replies, and backoff in the generator | 0.4 to 0.9 s | 6.9 s | 14,000, falling to 8,000 |

The suspect was only half of the cause. Refused SYNs saturated the machine's network tunnel before any node
had started, which only clients can prevent. So the generator now backs off after a second, when an election
can no longer be the explanation. The two changes were not timed separately.

## Design

Pacing the accepts would overflow the listen queue, whose clients retransmit after 1, 3 and 7 s, and would not
slow a client that retries on one connection. Holding the replies slows both kinds. The pause is 5 ms for each
connection of the last round, so a single client still gets a prompt error.
