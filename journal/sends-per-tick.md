# Sends and wake-ups in a tick

## Problem

At 120 shards through proxies, servers took 9.6 µs per operation against a target of 6, and the profile is flat ([tick-cost.md](tick-cost.md)).
So we counted events instead: a temporary build recorded the duration of every batch, message, send and poll of the loop.

All figures are from a 32-vCPU AMD VM with a load average of 20 to 60 and steal time, data on tmpfs and the ordinary build. Its p99 shows nothing.

| Per 2 ms, 20 nodes in a server, four proxies, the customer's transfers | Count | µs |
|---|---|---|
| Batches of primaries, with 22 requests each | 7.5 | 435 |
| Appends on replicas, with applying | 15.8 | 248 |
| Batches of replicas, with 9 requests each | 12.2 | 236 |
| Sends to proxies and import sources | 9.1 | 216 |
| Receives from them, with their circuits | 4.5 | 109 |
| Replication sends | About 5 | 98 |
| Acknowledgements, disk completions and commit steps | 70 | 99 |
| Waking the log thread | 1.3 | 33 |

A send takes 6 to 9 µs, and 20 to 35 if it wakes the receiver. Earlier estimates used the mean of a saturated run, and so missed what a removed send saves.

## One send to each proxy

A server sent the replies of its replicas when their batches were done, and those of its primaries about 0.5 ms later. It now keeps all of them
while every uncommitted batch is from the present tick, and at most until the next tick. A commit that outlasts a tick ends the waiting, so a slow disk
or shard does not delay the replies of the other nodes in every tick.

[tail-at-120-shards.md](tail-at-120-shards.md) had rejected this at a calculated 3%. With 20 shards and six proxies, the variants alternated every 37 ms in one run of
about 400 slices:

| | CPU time | |
|---|---|---|
| Servers' loops and log threads | -10% | ±1.3% |
| Proxies | -11% | ±1.7% |

Those proxies were idle two thirds of the time. Busy ones need fewer wake-ups, so we expect less at 120 shards. Three alternating pairs of whole runs:

| | Server µs | Proxy µs | Checkout p50, ms |
|---|---|---|---|
| 20 shards, two sends | 8.4, 9.6, 10.2 | 9.3, 10.0, 9.8 | 3.01, 3.39, 3.33 |
| **One send** | 7.9, 8.7, 6.8 | 7.8, 8.7, 7.0 | 3.01, 3.13, 2.88 |
| 12 shards, two proxies, on the disk, two sends | 14.2, 14.3, 14.8 | 6.0, 6.2, 6.0 | 3.26, 3.20, 3.23 |
| **One send** | 15.4, 14.0, 13.1 | 5.3, 4.3, 4.5 | 3.71, 3.10, 3.01 |

The price is that a replica's read through a proxy waits for the commits of its server, about 0.5 ms and at most one tick. We did not measure its latency separately.

## Gossip

A stand-in with three or six servers hides gossip, whose messages share a few links there. We ran all 120 shards and 18 servers at an eighth of the rate with a tick of 10 ms.
Each server made 4.2 gossip sends in 2 ms, as many as its replication needs in a tick. It now makes 1.2 ([gossip.md](gossip.md#nodes-that-share-a-server)).
By the costs above that saves about 5% at the full rate, which we could not run.

## Ticks that stopped after a stall

In one trace of 2 s, two of three servers ran without ticks for a tenth and for half of the time. They then made two to three times as many batches and sends.
`BatchPacer` had taken stalls for clients that wait for replies, and each false verdict loads the proxies further. After three matching probes it now:

- counts a shortfall only if it remains at the end of the period, since the backlog of a stall repays it,
- ignores a probe with too few batches if the load is high,
- and only probes again when the rate falls by up to a half, as it does after each burst.

| Share of the time without ticks in the pacer's test, with a stall of 8 ms | Every 23 ms | 37 ms | 101 ms |
|---|---|---|---|
| Before | 18% | 5.2% | 1.4% |
| **After** | 1.0% | 3.6% | 1.0% |

A later trace had no such period. We did not time the change by itself. A closed loop that replaces an open one of the same paced rate is
recognized later: it loses 9.5% of its first 10 s instead of 6.2%.

## Not adopted

| Attempt | Result |
|---|---|
| The log write waits for three quarters of the tick, not half | -1.7% ±1.0% in slices. At light load an awaited node often has no entry, and its server's commits would take 0.5 ms longer |
| The heap on huge pages, in simultaneous pairs | +2.4%, -2.4%, -4.5%, for 90 MB in each server. A chain of loads over 4,096 pages still takes 26 ns each, against 6.5 ns over 1,024, so we infer that the host uses small pages |
| `--batch-interval-us 1250`, 20 nodes in a server | 7.4 and 7.6 µs against 9.1 and 9.0, and 7.2 and 6.7 against 7.9 and 7.8 in the proxies, for 0.25 ms of the median. A commit there ends 1.4 to 1.6 ms after its tick |
| The same with the customer's transfers | 7.9, 7.1 and 8.5 µs against 8.6, 8.1 and 9.2, for 0.3 to 0.5 ms of the median. It stays a setting, since the latency limit comes first |
| `--batch-interval-us 1500` | 7.5 and 7.6 µs, for 0.85 ms of the median |

| Idea | Why it was not built |
|---|---|
| No batch for a replica without requests | 0.6% at the full load, 1% at a fifth |
| Heartbeats of all primaries at the same time | 0.3 sends per tick, or 0.5% |
| Sleeping through the second acknowledgement | A late entry from a peer would wait for the next tick, which is the slow case already |
| Sending to direct clients in the order of their processes | It saves wake-ups only on loopback, and a server cannot tell the processes apart |

## What remains

With ten direct clients and 12 shards, these changes gain nothing: 22.5, 21.3 and 23.0 µs against 21.5, 22.8 and 22.4. A server's loop works for about 1,050 µs in a tick. Its
30 sends to clients take 446 and its 30 receives 125, which is 11.4 µs per operation, and each connection already has at most one of each. At a fifth of the load
a send takes 23.5 instead of 14.6 µs, because nearly each wakes its client, and there are 0.9 instead of 0.6 per operation.

Through proxies, no user function has 3% of the samples. Those that we annotated wait on the first use of a page or line in the tick, often in a prefetch instruction.
Zeroing the fresh memory of imports takes another 5% on this VM.

A further server costs about 290 µs per tick, from one profile each of 20 shards and seven proxies on three and on six servers: 107 in sends, 71 in receives and polls, 36 in the log thread,
and only 26 in the loop's user code. With one send for each proxy and two for each peer, only fewer servers lower that.
