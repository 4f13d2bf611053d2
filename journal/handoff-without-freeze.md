# A handoff without a freeze

All figures are from a shared 32-vCPU VM, with ordinary builds and single runs of 6 to 8 s. Other work used its disk.

## The problem

The main job hands off slots 30 times a second. Each handoff stopped its slots for the target's commit, the source's commit, one more commit for the
redirect, and the ticks between them. A connection sends about six requests a second to any 2.5 slots, and all its later replies wait for such a request.
By calculation, a pause of 20 ms therefore stalls each connection for 5% of the time, so the pause alone sets p99 once commits are fast.

A patched proxy recorded the arrival, last send and reply of every request. That gives the latency in the client's order, also with one class of
requests replaced by the median.

## The options

| Option | Verdict |
|---|---|
| **Seal while writes continue.** Each write revokes the seal, and the source freezes in the entry of the handoff | Kept. A chunk after a seal was already a revocation, so no format changes |
| **Redirect at once after the decision.** The commit pipeline holds that reply anyway | Kept. It saves one commit and one tick, by the simulated clock of `HandoffLatencyTest` |
| **No announcement at the start of a paced copy, and no turn for its last chunks** | Kept |
| Resume writes when one meets a frozen slot | Not built. Each freeze would still stop the read-only transactions of replicas |
| Carry the last writes in the decision | Not built. No slot would ever freeze, but it changes the format and the order of copies in a recovery |
| End the announcement when all proxies have acknowledged it | Not built. It needs a new frame, and by calculation shortens 35 ms to 25 |

Slots with a write in every round trip never get a quiet interval. After eight seals the source freezes as before. At 400 writes a second those seals fit
in the 20 ms of the announcement, and so delay nothing.

## Results

The three kept changes were measured together, in the main job, at two of its seven proxies:

| | Before | After |
|---|---|---|
| Writes that were sent again, of 590,000 | 184 | 25 |
| Their p50, ms | 18.2 | 11.4 |
| Reads that were sent again, and their p50 | 340, 23.1 ms | 31, 8.1 ms |
| Requests that were answered during an announcement | 655 | 267 |
| What those requests and all held ones add to the p99 of writes, ms | 2.4 | 0.7 |
| The p99 of writes, ms | 34.5 | 14.8 |

**The last row is mostly not this change.** In the first run, the writes that met no transfer had a p99 of 24 ms against 10, which points to the disk.
We had expected handoffs to explain most of the doubled p99. They explain about 2 ms at commits of 5 ms.

Two pairs of runs with 20 shards and 300 moving slots had 55 and 62 repeated writes before, and 10 and 16 after. Migrated keys and imported bytes did not fall.

## What it costs

- Up to eight more small entries on each shard, and the target is `prepared` for longer.
- `CLUSTER GETSLOTMIGRATIONS` rarely shows `failover-paused`.
- With the unfrozen seals, the whole Spin model exceeded 3 GB at 34 million states. They are checked with one attempt of three chunks, and with two attempts of two.

## What still stands in the way

- **A request that is in flight at the handoff takes a second round trip.** Only forwarding between the shards would avoid it.
- **A checkout whose slots the handoff separates becomes a cross-shard transaction**, and takes 15 to 45 ms. A later run had about three of them per
  proxy. There all repeated requests added 0 to 0.9 ms to the p99 of a proxy.
- **After a shard has gained a slot, each proxy's replica reads of that whole shard wait for a read index.** Only the gained slots need it. It delays
  no checkout, and was not changed.
- The larger part is [CPU time](transfer-cpu-time.md). With transfers, a write that meets none took 5.7 ms at the median, and 4.0 ms without.
