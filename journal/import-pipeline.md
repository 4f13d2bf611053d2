# The import pipeline, the cut-over and backups

## Problem

A source can be many times the import budget, and an RDB snapshot is not in slot order. Its checksum
comes last, yet a corrupt source must publish nothing.

| Option | Verdict |
|---|---|
| Stream the snapshot into open jobs | Every slot's job stays open to the end, so the source must fit in the budget |
| One `PSYNC` for each job | One fork and one full transfer for each job, and no common snapshot |
| Sorted runs with an index | The index grows with runs times slots |
| **A linked list of 4 KiB pages for each slot** | Constant memory, and a reader can follow a list while the replication stream extends it |

Only the last was built. Its cost is that reading and loading do not overlap. For 1 GB on three
shared cores of a loaded machine, three runs took 23.8, 18.3 and 18.6 s, with 95 MiB in the CLI. The
first spent half its time in each phase. In a profile of the CLI, writing the spool took 26%, reading
it 9%, deleting it 8%, and CRC-64 11%.

## Following a source that exceeds the budget

| Option | Verdict |
|---|---|
| Cut over job by job | `CLIENT PAUSE` covers a node, so between pauses the source accepts writes to published slots |
| Publish the snapshot, then replay on live keys | Live keys expire before their renewal arrives, and nothing can be rolled back |
| **Stage what fits, and send the rest during one pause** | Correct at any size. The pause grows with the excess |

With 1 GB, three target shards and one writer, the cut-over took 68 ms with a budget of 1 GiB, and
9.7 s with 32 MiB (one run each).

The spool has no order across slots, and slotkv lacks some commands. Refusing `RENAME` or `SETBIT`
would make many sources unusable, so their keys are fetched with `DUMP` during the pause.

## Resuming a killed cut-over

The first version skipped finished slots with a warning. If the pause had ended in between, the second
run exited with status 0 although the target lacked acknowledged writes.

| Option | Verdict |
|---|---|
| Keep the drained offsets in a local file | A run from another machine cannot resume |
| Compare offsets for equality | `PING` advances the offset of a paused source |
| Compare the contents of finished slots | Reads them from both sides during the pause |
| **Keep the offsets in the target's job history, and read the backlog from them** | No new stored format. Missing evidence fails the run |

Only the last was built. Any write on a source shard counts against all its finished slots. The
digest in the job IDs of a followed import omits the source's identity: otherwise a restarted source
would have no finished slots, and the target's stale keys would win.

## Backups

The server streams effects, and the CLI rebuilds the shard and encodes it. A server that wrote RDB
itself would need a fork or old versions of changed keys, since RDB cannot amend a key. The cost is
the CLI's memory: 1,049 MiB for 1 GB with three shards at once. The stream covers the whole state,
because a stream of given slots breaks at each migration and import.

## Wrong guesses

- **A paused source has a constant offset.** It still replicates `PING`. The confirmation drains the
  stream again and compares the number of writes.
- **Listpacks are the same in both forks.** After an item of exactly 16,383 bytes, Redis 7.0 and
  Valkey write a three-byte size, and Redis 8.8 a two-byte one. The first decoder had fixed
  thresholds. It now looks for the leading zero byte, and the test data has such an item.
- **A command that the source accepted is valid here.** Random commands found hexadecimal scores in
  Redis 7.0, and `LSET` indexes that all three servers truncate to 32 bits. Both stop the import with
  the command and key.
- **A failed cut-over leaves the source paused.** A test that ended the pause during the cut-over
  once found the source writable afterwards. The CLI now pauses again before it exits.
- **One fuzz target is enough.** With a keyspace for each input it ran 240 inputs/s, so the decoder
  has a target of its own.

## Measurements of build 2df0a55

```sh
valkey-server --port 6379 --save '' --enable-debug-command local &
slotkv local start --dir /tmp/cluster --shards 3
python3 -m benchmarks.measure_import --source 127.0.0.1:6379 --seed 127.0.0.1:7000
```

Cells are the median (range) of three runs of build 2df0a55, with 1 GB in 1.5 million strings, at default
durability. The source, the CLI and all nine nodes shared one disk of an idle 32-core AMD EPYC virtual
machine.

| | Time, s | MB/s | CPU time of the CLI, s | Peak memory of the CLI, MiB |
|---|---|---|---|---|
| Import | 5.3 (5.2-6.3) | 189 (158-191) | 5.5 (5.5-6.7) | 94 |

## Details as of 0.4.0: how it works

1. **Claim.** The run enters itself in the import record of each selected slot.
2. **Read.** All source primaries send a snapshot at once, by `PSYNC`. The CLI verifies it and spools
   it to disk by slot. Without `--follow`, it first waits for a running background save, whose older snapshot the source could reuse, and fails if that makes no progress within `--timeout`. If `PSYNC` is refused, it warns and uses `SCAN` and `DUMP`.
   That is not a snapshot: it can miss concurrent writes and split transactions. So
   unless `--scan` is given, a write or a save on the source during the scan fails the import.
3. **Load.** All target shards load at once, each as a series of jobs of whole slots. A job takes at
   most half the import budget or 32 MiB, unless one slot is larger. A single slot, or a slot group
   that `--to-shard` moves, must fit in the budget. A large collection is sent as many commands.

Reading and loading print their rate and time left each second. The CLI's memory is 64 MiB for the spool, about
24 MiB for key names, up to 16 MiB for each target shard, and a few copies of the largest string or `DUMP` payload.

| Event | Result |
|---|---|
| The source is truncated, corrupt or resharding, or restarts or fails over while it is read | An error. Nothing is published, since no job opens before the whole source is verified |
| A replica in the source's cluster has been promoted without its primary's knowledge | An error. So is a replica of an imported shard that does not answer, unless `--allow-incomplete` is given. Each silent replica delays the start by about 10 s |
| The connection to a source breaks | That shard is read again, in at most three attempts |
| The connection to the target breaks, or the target fails over | The job resumes at its first unacknowledged command |
| `IMPORTFULL` | Backs off. After 0.5 s the job is replaced by one of half the size |
| The target rolls a job back | The job is repeated from the spool |
| The CLI is interrupted or killed | Open jobs roll back. Run the same command with `--resume` |
