# One log for the nodes of a server

## Problem

In 0.3.0 an entry went to the agent's shared log and then to its node's own log: 216 disk bytes per operation at 12 shards, two
formats and two paths for every write. With many nodes on one event loop, one log can be the only copy. But it must keep what a log
for each node gave for free: an idle node holds only its own files, a directory is complete by itself, and an old copy is detected.

All figures here come from a machine that other builds and tests shared (load average 40 to 60). They are indications.

## Design

| Question | Options | Choice |
|---|---|---|
| Recovery after a crash | Export every partition and start a new log; or continue the log | Continue. The first rewrites gigabytes at each start, and fails on a full disk |
| Reading the log once | Keep all entries in memory; let each node scan; index the records | An index of two varints for each record, which also serves exports. The first needs the log's size in memory, and the second is quadratic |
| A node that pins the log | Force a checkpoint; copy its entries forward; export them | Export. A stuck node cannot write a checkpoint, and an absent one cannot do anything. Clean stops, moves and upgrades need the same operation |
| The format of an export | Segments; the checkpoint's | The checkpoint's. The file is synced before anything names it, so any damage is corruption and never a torn write |
| When a node counts as pinning | The log exceeds a multiple of the live bytes; of each partition's recent peak | The peak. With live bytes, the last of twelve equal nodes would export its whole log just before its checkpoint |
| What the marker counts | The log's batches; the node's writes | Writes. A restored log can grow past the marker again before the node starts |

Each record has its node's state generation. Without it, a restored directory beside the current log would load entries of a term
that it never stored, or continue a log that a snapshot had discarded. For the same reason, an export for an absent node keeps the
generation: one more would let a copy that lacks a vote pass its marker. `models/common_log.pml` has a counterexample for both.

What went wrong on the way:

- With `--durability replicated`, a node whose export had failed could rejoin its server and load unsynced records. A power loss then
  made it damaged. The randomized crash test found that at seed 42. Such a load now syncs the log.
- The pool kept as many segments as the last truncation had released. With many nodes, a small truncation after a large one would
  have deleted gigabytes and filled them with zeros again. It now keeps the recent peak.
- A start without its log forgot its partitions at once, so three unmounted log disks would have lost a shard's entries for good.
  The state now names them until the node writes. The first version reported the same loss again at each start, which the simulator caught.

Twelve nodes with 1 GB of log, on three cores: a start after a crash loads all entries in 1.3 s, without applying them. Exporting
them at a stop takes 1.2 s while the log is in the page cache.

## A log thread or io_uring

`experiments/log-through-io-uring.patch` submits each batch from the event loop as one `O_DIRECT` write with `RWF_DSYNC`.
Twelve shards, 150,000 operations/s, three alternating runs of 5 s. CPU time includes kernel threads.

| | CPU µs per operation | Wake-ups of the servers' threads per operation | Checkout p50, ms | p99, ms |
|---|---|---|---|---|
| Log thread, `pwritev2` and `fdatasync` | 11.5 (11.2 to 11.8) | 0.084 | 3.2 (2.6 to 3.3) | 13 (10 to 16) |
| io_uring | 11.8 (11.5 to 11.9) | 0.024 | 4.6 (4.2 to 4.9) | 14 (13 to 34) |

The ring saves the thread's wake-ups, but no CPU time. The likely reason for both that and its latency is that a kernel worker
issues the flush, and it lacks the log thread's priority and short time slice. The thread stays. It also works where a container
forbids io_uring, and under the tests' `LD_PRELOAD`.

## Bulk data in the log or in separate files

`experiments/bulk-data-in-separate-files.patch` models only the disk: the median time of a 10 KiB commit, over 500 alternating rounds.

| Bulk data in the same tick | 0 | 24 KiB | 128 KiB | 512 KiB | 2 MiB |
|---|---|---|---|---|---|
| In the same write, ms | 0.35 | 0.34 | 0.43 | 0.76 | 2.21 |
| In another file, synced concurrently, ms | 0.30 | 0.37 | 0.44 | 0.73 | 1.94 |

A commit waits for the other file's bytes on the same device anyway. A separate file would add a second durable object to each entry,
and gain nothing up to 512 KiB. So bulk data stays in the log, and only a limit on the bytes per tick helps. A device with parallel
queues might differ. For the same reason the nodes of a server take turns with their checkpoints.

## Missed targets

**Disk bytes.** The log takes 109 to 111 bytes per operation in windows in which no segment is prepared. Batches share blocks of
512 bytes; blocks of 4 KiB would add about 60 (calculated). But a new segment is filled with zeros first, so windows of 4 to 5 s
show 109 to 230, and the mean is about 220 until checkpoints release segments, which takes ten minutes at this rate. From then on
it should be about 130 with the checkpoints (calculated). The target is 110.

- Appending without zeros writes an inode block with each sync, about 70 bytes per operation (calculated), and makes each commit
  wait for it ([durability.md](durability.md)).
- Earlier checkpoints shorten the first pass, and write about as much more themselves.
- Compression would shrink both parts, and costs CPU time, which matters more. It was not tried.

**Slow syncs.** With 1.95 ms added to each sync, the checkout median grew by 2.9, 3.7 and 7.0 ms in three runs: 1.5, 1.9 and 3.6
syncs against a target of 1.5. A write then outlasts the tick, so an entry waits for the tick and for the running write, on two
servers that are out of phase. A tick as long as the write would give about 1.2 syncs, and overlapping writes about 1 (both calculated).

## Details as of 0.4.0: common log

A server has one log, which is the only copy of its nodes' entries until a checkpoint or an export supersedes them. One batch is
written and synced at a time, with a write of each node that has one. State files are written outside of that, on other threads.
After a failed write, the batch with its retry is appended twice, so that a copy which holds the failed write has too few writes for the marker.

| Name | Contents |
|---|---|
| `wal-state-00000000`, `wal-state-00000001` | Two copies of an encoded `CommonLogState`: the start of the log, the run ID and the partitions |
| `wal-N` | A segment. Those before the start of the log wait to be reused |
| `wal.tmp` | A segment that is being prepared |

### Log segments

The record holds the u64 segment number and a random u64 salt. Batches follow, one for each group commit.

| Part | Fields |
|---|---|
| Batch header, 44 bytes | u64 salt, u64 run ID, u64 number of batches synced before it, u64 body size, u64 digest, u32 checksum of these |
| Write | Varints for the partition's tag, the write's number, the node's state generation and the size of the entries, then the entries |
| Entry, 41 bytes and payload | u32 checksum of the rest, u32 payload size, u64 term, u64 index, u64 commit index, i64 shard time in ms, u8 type, payload |

- An entry of type 0 holds storage effects, and one of type 1 a membership.
  Replicas receive the same bytes.
- A write that starts at an index which the node's log already has replaces that log from that index on.
- The digest is XXH3 over the previous batch's digest, the run ID and the body. The log ends before the first batch with a
  wrong salt, checksum, run ID or digest.
- Segment sizes double from 256 KiB to 32 MiB, or to a sixteenth of the free space. A segment grows further if its successor is not ready.
- With `--durability fsync` a new segment is filled with zeros, in steps of 256 KiB while its predecessor fills. It is only allocated
  if batches average 512 KiB, or 24 KiB while most syncs take five times as long as the fastest. If the zeros average under
  50 MiB/s, as on a saturated disk, they stop and the rest is appended.

### Partitions

A node numbers its writes, and each of its runs has a *partition* with a random ID. A start adds that to the log's state, with the
path of the data directory, and then to the node's state, with the path of the log. Both paths are relative, so a host's directory
can be moved or restored as a whole. The node's entries are those of its entry files, followed by the writes of its partitions from
`first_write` on. A checkpoint advances `first_write`, and a segment is reused once it has no write that any node needs.

If a start finds none of the node's partitions, its state keeps naming them until it writes an entry or a checkpoint, or has recovered.
So a shard whose logs were only unmounted gets its entries back at the next start, and can then be recovered with all its writes.
Likewise, a partition records the ID of its data directory, and a start with another directory at the same path does not release it.
A directory that was only unmounted or renamed thus keeps its entries, until the other nodes' writes cause an export.

After a crash, a server verifies its log once and indexes the writes. Each node then reads only its own.

### Exports

An export copies a node's writes to an entry file in its own directory, names that in the state files, and then releases the writes.
It merges the last entry files unless they are over twice as large, so their number stays logarithmic.

| Occasion | What happens |
|---|---|
| A node stops in order or moves to another server | It exports everything, so its directory is complete by itself. A log in that directory needs no export |
| A node starts in another server after a crash | It reads the former log without changing it, even while that is being written, and exports its entries as it loads them |
| The log is over twice as long as its partitions need, plus 64 MiB | The running nodes with writes in the oldest segment are exported, while they continue to write. A partition needs its present size, or that before its last checkpoint |
| The same, with partitions of nodes that the server does not run | If the data directory still names them, the server locks it and exports them, without changing its state generation. If it is missing or does not name them, they are dropped |
