# Transfers take turns

## The problem

At 12 shards, `benchmarks.density --transfers` raised the CPU time per operation from 28.5 to 33.3 µs, and the disk
bytes from 216 to 1,090. [transfers-at-density.md](transfers-at-density.md) has the earlier attempts. All figures below
come from single runs on a machine that other work loaded heavily, so they are indications.

## What the load is

The customer imports 333 MB per shard in 720 s, which is 0.46 MB/s. The brief states no rate for migrations, only that
2.5 slots per shard are moving.

| | `--transfers` | `--transfers customer` |
|---|---|---|
| Offered import per shard | 1.04 MB/s in a run of 10 s, of which 20% is aborted | 0.48 MB/s |
| Slots | The same, once per job of 1 s | The next ones after each round trip, once per job of 2 to 6 s |
| Moves of an imported byte | One for each later job, so the migrated bytes grow quadratically | About 1.3 in 12 minutes at 120 shards |
| Phases | All shards at the same instant | Random |

The first load is a closed loop, in which a job waits for the migration of everything imported before it. Its cost is
therefore whatever the rate limit admits, and no rate lets it import 333 MB in 12 minutes. It stays the default, because
the earlier figures use it. Both loads now report their throughput, so a lower rate cannot pass for a saving.

## Where the time went

The 876 additional disk bytes per operation are 11 MB/s per shard. Each byte was written six times (three copies, in the shared
log and in the node's own), so only about 1.8 MB/s of imports and migrations together got through. That is 35 to 60 µs
of CPU time per KB. The roofline is about 6 µs per KB: a socket read, a command, two peer messages, three insertions
into fresh memory and three log writes. For the customer's import that is 0.2 µs and 111 disk bytes per operation.

The profile had no peak. Of 10.4 µs (30.1 against 19.7 under `perf`), `memmove` had 0.84 and wake-ups about 1.5. Reading
the keys took 0.28 µs and staging them 0.21, while all of `run_jobs` took 1.8. The cause was the size of a step. Each transfer had
an equal share of the host's rate, released every 2 ms, so a step moved about 3 KB: three keys. It still paid for a log entry, a job record that
three nodes stored and decoded, two messages and several batches.

## The design

One `TransferScheduler` per server gives the whole rate to one stream at a time, in turns of 32 KiB.

- **Reservations instead of a queue.** A stream advances a shared clock and sleeps on its ordinary timer. The event loop
  needs no list of streams, and nothing to clean up when a job or a node ends.
- **The target's turn travels in its acknowledgement.** Delaying chunks at the target would put seals and decisions behind
  them. Delaying the acknowledgement fails too, because the source's repeated offer gets an answer after 40 ms.
- **A turn is reserved on demand, and expires after a pause of 10 ms.** With a saved turn, all imports of the default load would
  run in the same tick.
- **Imports have their own clock.** They must keep a rate, while a migration takes whatever it gets. With one clock, 13
  primaries on a server would get 0.36 MB/s each (calculated).
- **Bytes stand for CPU time.** That keeps the scheduler deterministic for the simulator. `WorkScheduler` still ends a source's commands after 200 µs.

## Results

The shared event loop and the common log arrived at the same time, so only the cost that transfers add is comparable. 12 shards, one server per host, turns of 64 KiB:

| | CPU µs | Added by transfers | Disk bytes | Import per shard, MB/s | Migrated keys/s per shard |
|---|---|---|---|---|---|
| Before, no transfers | 21.2 | | 214 | | |
| Before, `--transfers` | 30.9 | 9.7 (4.8 in the earlier run above) | 1,090 | Not reported | Not reported |
| No transfers | 13.0 | | 248 | | |
| `--transfers` | 14.8 | 1.8 | 1,018 | 0.50 of the 0.67 requested | 1,661 |
| `--transfers customer` | 14.8 | 1.8 | 548 | 0.46 | 1,004 |

Two alternating rounds of the final design, with 100,000 keys per shard, gave 15.2 and 12.4 µs without transfers, 17.2 and 15.2 with `--transfers`
(0.56 and 0.58 MB/s of imports), and 15.2 and 15.1 with the customer's load. They wrote 106 to 166, about 1,030, and 521 to 548 disk bytes.

Checkout p99 was 13 to 89 ms with transfers and 25 to 74 ms without, because other processes filled the cores. It shows nothing.

By calculation, half of the added disk bytes are the zeros that fill each new log segment. They end once checkpoints release segments for reuse.

With 120 shards on nine servers at a quarter of the request rate, the customer's transfers took 1.9 cores, which would be 1.2 µs at 1.5 million
operations/s. The roofline is about 0.4 µs with the migrations. The profile is flat: `memmove` has 0.08 µs, control records 0.06, and no other user function
over 0.03. Gossip (100 messages/s per node) and route probes (about 200 per shard) were not reduced.

| Change | Effect by itself | Kept |
|---|---|---|
| Refund the minimum charge of a partly used turn | At 120 shards the import rose from 0.84 to 0.99 of the required rate (the second run had more cores and fewer requests). A batch of 72 KiB had paid for 96 | Yes |
| Turns of 32 instead of 64 KiB | 14.1 and 14.2 against 14.0 and 14.2 µs. It halves the longest step and the bytes in one sync | Yes |
| A quarter of the rate for imports too while the loop is overloaded | With other processes filling the cores, the import fell to 0.42 of the required rate at 120 shards, and 0.73 at 12. Half of the rate carries the customer's import for eight primaries per server (calculated) | No |
| A second chunk in flight while the target has no delay | Not measured. It offsets the smaller turn for a single migration | Yes |
| No scan of all 16,384 slots in an import commit, a handoff and each push of a handoff to a proxy | Not measured | Yes |
| Prefetching buckets in a publication's merge | 410 to 630 against 595 to 645 µs for 2,000 keys, which is within the noise | No |

Single steps with cold caches, in µs of thread CPU time:

| Step | 100-byte values | 1 KiB values |
|---|---|---|
| Reading 64 KiB | 100 to 115 | 50 to 65 |
| Staging 64 KiB, with page faults that a server's prefault threads take | 415 to 540 | 250 to 670 |
| One step of freeing 2,048 keys | 80 to 120 | 85 to 125 |
| Publishing 2,000 keys into 9,000 | 620 to 640 | 595 to 645 |

**The aim of 200 µs per step is missed by a publication**, which is linear up to 16,384 keys, and so can take about 5 ms. A background merge
for smaller jobs would index the served keys too, which is five times the work in this example. At the customer's ratios a server with 40 nodes
publishes ten times per second, which takes 0.6% of its time.

Compression was not tried. The benchmark's values are windows of one 9 KB text, so it would gain there and not on real data.
[common-log.md](common-log.md) shows why bulk data stays in the common log.

## Details as of 0.4.0: pacing

While a primary serves over 1,000 client requests per second, its transfers keep less data in
flight: by default 128 KiB, instead of 4 MiB for a migration and 8 MiB for imports.
A migration follows the busier of its two shards, and keeps only 32 KiB in flight while its source
serves over 200,000 requests per second. A backlog of forwarded writes widens the window to at most 16 MiB.
Raising `migration-window-size` raises these in proportion.
performance.md has the rates and stalls.
`python3 -m benchmarks.measure_transfers` measures the unpaced rates beside the disk's write limit.

If the backlog of forwarded writes has not shrunk for 500 ms, or two freezes have timed out, each write or pipeline for the job's slots waits
`slot-move-timeout-ms` (100 ms) until the target has caught up, and for 2 s more, which doubles with each relapse. The job fails if that does not
shrink the backlog by a quarter within `migration-timeout-ms`. A target that has been silent for 2 s throttles nobody, and a blocked command that a write has woken is never throttled.

The nodes of one server share its event loop and log. While a server with several nodes serves over 1,000 requests
per second, their transfers take turns, and together keep to `host-transfer-rate` (32 MiB/s):

- A turn moves the bytes of 1 ms at that rate (32 KiB), from 16 KiB to `transfer-batch-size`. `IMPORT APPLY` waits for a turn,
  and a migration's chunk for one on each of its two servers. A migration has about two chunks in flight at most. The steps of a handoff wait for no turn.
- A byte counts three times on the receiving primary's server, once for each copy, and once on the source's. So a server takes in
  up to 8 MiB/s of imports or 10.7 MiB/s of migrations. Imports come first, but leave a quarter of the rate to migrations.
- While the event loop is busy for over 90% of the time, imports get half of their rate, and migrations a quarter.
- A shorter burst of such load postpones all turns, for at most half of the time.
- No transfer waits longer than 200 ms for a turn, and 256 KiB of forwarded writes leave at once, even if that exceeds the rate.

Raise the setting on all nodes to finish sooner at a higher latency.

While a working replica of the target is more than 16 MiB behind, a transfer advances by one small
window every 40 ms or more. That keeps the replica ready to replace the other one. A replica that is
silent, has a stalled disk or receives a snapshot does not slow a transfer.
