# Transfers at the customer's density

With 12 shards on three agents, `benchmarks.density --shard-keys 100000` had a checkout p99 of 4 ms, and of
16 to 22 ms with `--transfers`. The limit is 5.25 ms. **It is still missed:** p99 is now 6 to 9 ms on a
mostly idle machine.

## The workload

The ratio of 2.5 moving slots per shard is the customer's. The import is 333 MB per shard in ten minutes on
average, but the generator offers 1.2 MB/s, twice that, to make up for the warm-up, aborted jobs and its
margin. Each job also moves all data imported so far, which triples the bytes, and all shards do so at the same
instant. The workload was not changed.

## Causes

- **A window limits no rate.** Twelve migrations with 128 KiB in flight each made the shared log's writes
  350 to 385 KiB at p99, instead of 16 KiB, and they took 4 to 4.5 ms. Every shard's commit waited for them.
- **Growing the descriptor table.** A trace of long iterations showed 7 to 36 ms in the input phase, while import
  sources connected. In a process with threads, Linux waits for an RCU grace period at each doubling of
  the table. Any growing number of clients has the same effect.
- **Prewriting.** All 36 nodes filled their next segment with zeros at once.

Redirects and split checkouts were a wrong guess: a run had 33 and 34 of them in 25,000 checkouts.

## Attempts

Ranges of two runs of 5 s on a separate VM. It was slower and had CPU steal: without transfers p99 was 5.4 to
9.7 ms. Differences under 2 ms are therefore noise. "Slow writes" sums the shared log writes of over 1.5 ms.
Each of the first five rows adds to the one above. The others change the fifth.

| Change | p99, ms | Slow writes, ms | CPU µs | Disk bytes | Kept |
|---|---|---|---|---|---|
| None | 21.5-25.3 | 2,002-2,201 | 28-32 | 3,430-3,532 | |
| One rate of 32 MiB/s per host, at ticks | 9.5-15.7 | 271-325 | 26-31 | 1,275-1,394 | Yes |
| Descriptor table grown at the start | 8.8-8.8 | 275-324 | 28-30 | 1,290-1,430 | Yes |
| No prewriting for flushes | 7.9-9.6 | 96-162 | 27 | 1,134-1,155 | At high rates |
| Flushes at a random 32 to 128 KiB | 8.5-16.9 | 77-3,018 | 28-37 | 1,096-1,129 | No |
| At a random 32 to 320 KiB (one run) | 7.9 | 65 | 28 | 1,150 | No |
| No confinement to cores | 7.1-7.4 | 22-29 | 33-34 | 1,133-1,136 | No |
| Prewriting with pauses of 10 ms | 11.0-11.0 | 527-869 | 29-31 | 1,761-1,956 | No |
| 16 MiB/s (one run, steal) | 9.6 | 197 | 27 | 792 | No |
| Parts of 8 ms instead of 2 ms (one run, steal) | 13.8 | 2,283 | 32 | 1,191 | No |
| Data also between ticks (one run, steal) | 16.9 | 3,384 | 34 | 1,118 | No |
| On tmpfs (one run) | 8.5 | 10 | 30 | | |
| Own log, links and cores (one run, steal) | 20.2 | | 53 | 929 | No |

The gain of moving data only at ticks is not separable from that noise. It is kept because an entry between
ticks needs a further sync. The descriptor table's own gain shows in the first second, whose p99 fell from
25-27 ms to 8 ms.

The rate has a price: a run finishes 48 migrations instead of 77 to 89, and imports 43 MB instead of 46 MB.
At 16 MiB/s it imports 33 MB, just the customer's rate. Imports are limited where commands run, not
where sockets are read, because a flapping source's first batch arrives before its connection is known as a
source. Idle nodes have no limit: they migrated 1.4 to 2.3 million keys/s, against 1.6 to 2.0 million before.

## Shared log or own log

`experiments/transfers-on-own-log.patch` takes a node out of the agent while it has a transfer. At the
customer's ratios that is every node. A second comparison, on a loaded machine, gave 56.5 µs and a p99 of
14.6 ms, against 28.4 µs and 9.5 ms through the shared log, which is kept.

## What the flush changes cost without transfers

With random flush sizes (`experiments/random-flush-size.patch`) and no prewriting for any flush, p99 without
transfers was higher in six of seven pairs of runs. The evidence is weak, but so is that of their gain. Flushes
therefore keep their size, and only those above 512 KiB/s, which the ordinary load does not reach, end the
prewriting.

On the development machine, beside other work. Only the first two rows were alternated:

| Build | p99 without transfers, ms | With transfers |
|---|---|---|
| Before | 3.8, 4.2, 4.4 | 16.3, 22.0, 22.0 |
| Rate, descriptor table, flushes of 64 to 256 KiB, no prewriting | 4.5, 8.3, 11.6 | 7.2, 7.6, 7.7 |
| Rate and descriptor table | 3.9, 5.1, 5.6 | 7.4, 9.2 |
| Kept | Not measured | 6.1 |
| Kept, with other processes on its cores | 9.0 | 11.3, 16.1 |

## Open

- CPU time within the tick is what remains, since tmpfs does not help. Transfers add 5 to 10 µs per operation, and
  the median shared write then starts at the gathering deadline. The allocator alternates between two and three
  cores per host. A further core during transfers was not tried.
- A change of the shared log's file rewrites all unflushed bytes, which takes 2 ms, 1.5 times per second and host.
- The rate applies only while the agent ticks. The run at 16.1 ms wrote twice the bytes, so its ticks were probably
  suspended for a time.

## Details as of 0.4.0: migration and import

`--migrate-slots N` takes an equal number of slots from each shard that gets traffic, and moves them
to the next shard and back until the run ends. `--import-bytes` streams that many value bytes into
the same slots, paced over 80% of the run. Each job opens on the migration's target before the
migration starts, and holds at most a quarter of the import budget. Its sources drop their
connections during 20% of the batches, half of the time without closing them, and 20% of the jobs
are aborted. Without migration, or with one shard, the import goes to slots that stay in place.

| `--transfer-pattern` | Slots | Jobs | `benchmarks.density` |
|---|---|---|---|
| `repeat` | Always the same, so each move carries all keys imported so far | 1 s of data. The next one waits for the migration, so a long run's import falls behind | `--transfers` offers 0.9 to 1.2 MB/s per shard |
| `sweep` | The shard's next ones after each round trip | 2 to 6 s of data, and more until the slots have moved, paced over 97% of the run | `--transfers customer` imports the customer's 0.46 MB/s per shard, without aborts |

`benchmarks.density` reports the committed import as a multiple of the customer's rate, and the migrated keys. `--import-scale` multiplies
the imported bytes. A run of over 10 s prints the p99 of each 10 s, and every run its peak memory and the size of its files.
`--trace` instead reports how often the servers, proxies and generators were saturated or waited for a core, overall and in the slowest 10 ms intervals.
`--pin` fixes their event loops to cores.

In 12 minutes, holds and orders add to the data. With a tenth of the import and `--checkpoint-log-size 64mb`, a shard of 500,000 keys then takes
0.8 GB of memory and 1.4 GB of disk. So 60 GB of disk hold 40 shards, and 120 shards need 95 GB of memory and 165 GB of disk:

```sh
python3 -m benchmarks.density --variant 'long=build/release/bin --checkpoint-log-size 64mb' --systems long-fsync --runs 1 \
    --duration 720 --shards 40 --transfers customer --import-scale 0.1 --profiles multiplexed --links proxy --generators 3 \
    --server-cores 0-17 --generator-cores 18-23 --proxy-cores 24-29 --generator-flags=--connections=4
```
