# Durable log: layout, syncing and recovery

Every commit waits for two nodes' log writes, so the cost of one write and `fdatasync` bounds latency
and is a large part of the CPU time of a small batch. A start must also tell a torn last write, which
is normal, from damage to acknowledged data.

## How to write

`slotkv-log-sync-bench DIRECTORY`: one write and `fdatasync` through the server's file code, on ext4
in a virtual machine (AMD EPYC, virtio disk with a write-back cache and no FUA). Medians and ranges of
five alternating runs. The machine was heavily loaded (load average 53 on 32 cores), so only the
ratios mean much.

| Batch | File | I/O | p50, µs | CPU, µs | Bytes accounted as output |
|---|---|---|---|---|---|
| 500 B | appended | buffered | 857 (791-1457) | 167 (166-215) | 4,595 |
| | | direct | 499 (437-981) | 105 (85-147) | 4,595 |
| | prewritten | buffered | 449 (402-1019) | 104 (90-174) | 262,406 |
| | | direct | 565 (500-1052) | 96 (89-137) | 4,595 |
| 16 KB | appended | buffered | 1210 (836-2210) | 250 (208-378) | 19,968 |
| | | direct | 1094 (722-1547) | 205 (175-284) | 19,968 |
| | prewritten | buffered | 712 (497-974) | 145 (112-153) | 278,134 |
| | | direct | 669 (540-965) | 115 (100-156) | 19,968 |
| 250 KB | appended | buffered | 2331 (1401-2756) | 462 (370-558) | 254,074 |
| | | direct | 1575 (1109-2509) | 276 (220-396) | 254,074 |
| | prewritten | buffered | 1448 (877-1620) | 249 (205-286) | 510,593 |
| | | direct | 1457 (747-1908) | 217 (146-239) | 254,074 |

- **Prewriting** by itself makes a buffered sync 1.6 to 1.9 times as fast and saves 38 to 46% of its
  CPU time. Segments are recycled, so the steady state writes no zeros.
- **Direct I/O** on top of that was expected to be clearly faster. Its latency is the same within the
  noise. It saved 8 to 21% of the CPU time here, and between -6 and 8% in an earlier set of five runs.
  It is used because the log then takes no page cache, and because a buffered overwrite is accounted
  as 256 KiB of dirty memory, presumably one large folio of the size of the prewriting calls.
- `--durability replicated` saves the whole sync. It appends through the page cache, since prewriting
  would only double its I/O. It is off by default because two power losses can lose its writes.
- Not tried: `RWF_DSYNC`, which would save one system call, and a flush on disks with FUA.

Segments start at 256 KiB and double. A node of a new one-shard cluster uses 780 KiB of disk.

## Torn or corrupt

Stopping at the first bad record would silently drop acknowledged entries after a flipped bit. Treating
any valid record after a bad one as corruption raises false alarms, because the blocks of a torn write
persist in any order. So each batch states how many batches were synced before it, and recovery
searches the rest of the log for a header that contradicts the end it found. One rule covers both
durability modes. Damage to the very last batch still looks torn; the marker reports it, and after a
reboot the node consults its peers anyway.

That search must not match a recycled file's old contents, or a client's value. A segment number would
be predictable, so each segment has a random salt.

## State files and marker

The state is overwritten in two files in turn rather than renamed into place. A vote then needs no
free space, and one corrupt copy is repaired. Alternating between the two would save a sync, but a
corrupt newer copy would look like a torn write and silently revive an older vote.

The marker holds counts of writes instead of a log position. Replacing a suffix can lower the last
(term, index), so a crash between that write and the marker's update would have looked like an old
disk. The run ID changes at each start, so that two diverged copies of a directory are never compared
by their counts.

A reboot in `replicated` mode counts as "may be old", not as "damaged". Otherwise every power loss of
a whole shard would need an operator.

## What the tests found

The randomized test first failed in `replicated` mode. The first guess was that a failed batch had
been restored behind a checkpoint. That hole was real, and a batch that overwrites a failed one is now
synced, but the test kept failing. The cause was in the model: a failed sync drops earlier unsynced
batches, which that mode permits. The model now requires that such a start is not reported as verified.

Twelve safeguards were then removed one at a time.

| Removed | Caught by |
|---|---|
| Batch sync; digest chain; directory sync of a segment, and of a checkpoint; discarding a log that is shorter than at its checkpoint | A crash at every disk operation |
| Overwriting a failed batch in place; cache eviction at startup; writing the intact state copy last; new digest after a snapshot; rewriting an indeterminate state | Repeated crashes with I/O errors |
| Run ID check; sync of an overwriting batch | Neither. Each now has its own test, which does catch it |

All of this is simulated. No real disk's power was cut.

## Details as of 0.4.0: data directory

| Name | Contents |
|---|---|
| `state-00000000`, `state-00000001` | Two copies of the node's identity, term and vote, the active checkpoint and the location of its entries |
| `checkpoint-N` | The committed state at one log position. A superseded one waits to be overwritten by the next |
| `entries-N` | Log entries that were exported from a common log |
| `wal-*`, `wal.tmp` | The common log of a server that has no other node |
| `log-N` | A log segment of versions 1 to 3 |
| `drain-operator`, `drain-restart` | Empty, and present while the node drains for that reason |
| `drain-reason` | Written by 0.3.0 instead, with the text `operator` or `restart`. An empty file means no drain |
| `erase-request` | Makes the next start delete the data files of a replaced node |
| `quarantine-N/` | The files of a directory that was found corrupt. The server never reads or deletes them |

The server holds an `flock` on the directory, and on that of its log. A new log takes 264 KiB. At its peak a node has two
checkpoints and the entries since the older one, and a log has 17 unused segments of 32 MiB, besides as many as it is
shorter than at its recent peak. Freeing blocks stalls log syncs, so a busy server keeps superseded files for reuse and stays near that peak.
A node removes its spare checkpoint after five minutes in which it has logged less than a sixteenth of `--checkpoint-log-size`.
The unused segments go too, unless the server's other nodes have logged more than 32 MiB in that time.

Every file starts with a header, which is followed by at least one record.

| Part | Fields |
|---|---|
| File header | 8-byte magic (`src/wal/file_format.h`), u32 format version, u32 checksum of both |
| Record | u64 body size, u32 complement of the body's checksum, body |

### State files

The record is an encoded `DirectoryState` (`src/wal/state_records.h`), and zeros fill its last sector. An update overwrites and syncs
one copy, then the other. A start takes the valid copy with the higher generation and rewrites both.
Version 2 adds the position of a membership change that the log lacks, and the
address and epoch of each member that has moved or recovered.
Its `MemberLifecycle` is one of these. Version 1 has a string instead, which a start converts.

| Lifecycle | Contents | Version 1 |
|---|---|---|
| Active | | Empty |
| Recovering | Whether the node has lost data | `damaged` or `unverified` |
| Discarded | An encoded cluster map with its shard's record or tombstone | `discarded:` and that map |
| Stopped | The incarnations of the stopped process and of its witness, and the last log position | |
| Spare | Its `SpareRecord`, with the claim, and an encoded cluster map | |

### Checkpoints

One record for each chunk of storage effects, then a record with the encoded `CheckpointMetadata`.
Zeros or the rest of an older checkpoint may follow. A checkpoint counts only once the state files
name it, its number of chunks and its random u32 salt. Each record's checksum is XORed with that salt, so a record of an
overwritten checkpoint is invalid. The salt of a checkpoint before version 3 is zero.

An entry file has the same layout. Each of its chunks is a sequence of consecutive entries, and no write of the log spans two chunks.

### Control records of slots

These move to the next owner inside the decision of a handoff.

| Name | Value |
|---|---|
| `transfer/slot-imports` | Version 4. An encoded `SlotImports`, or empty after `FLUSHALL`. While it is absent, the legacy run is derived from the fingerprints and the job history. The value of a run of `slotkv import` is an encoded `RunDescription` |
| `transfer/owner-position` | Version 4. An encoded `OwnerPosition`, which slot plans compare |
| `transfer/origins` | Version 3. An encoded vector of `SlotOrigin`, whose slots become those of the legacy run |
| `transfer/group/FIRST_SLOT` | An encoded `SlotGroup` |
| `transfer/fingerprints/SLOTS/PAGE` | Up to 128 u64 values: XXH3 of the ID of each committed import whose slots are `SLOTS`, such as `0-299,512` |

### Marker

The marker is a System V shared memory segment, which no file copy can include. Its key is a hash of the
user ID and the node's peer address. It holds four u64 values, `SLOTKVMK`, the state generation, the number of the
node's log writes and the run ID, and two u32 values: a hash of the node ID and its latest move, and the low half of `HASH`,
the XXH64 of the data directory's canonical path. It is updated after each log
or state write, before any acknowledgement or vote.

A start finds no marker, as after a reboot, in each of these cases:

- The empty file `MARKER_DIR/slotkv-HASH.marker` was deleted.
- The marker is of another node or address, because the directory has moved.
- The process has a new IPC namespace, as in a new container.
- The last run was of format version 1, or logged that it could not create a segment (`kernel.shmmni`).
- The segment was removed. It takes one page, and each start keeps only the 1,024 latest of its user's stopped nodes.

### What a start does

| Finding | Result |
|---|---|
| The directory is at or beyond its marker | Only the process died. The node votes at once |
| No marker of this boot | The disk may be an old copy. The node consults its peers before it votes or serves |
| The directory is behind its marker or belongs to another run | The node reports itself as damaged and recovers from its peers |
| The common log lacks a partition or a write that the state files name, or has a write of a later state generation | The same, with the entries before that |
| An invalid batch that nothing shows to have been synced | A torn write. The log ends before it |
| One invalid state file | It is repaired from the other |
| Any other invalid or missing data in a log with a directory of its own | An error names the file and offset, and the log's files move to its `quarantine-N/`. Each of its nodes keeps its vote and checkpoint, reports itself as damaged and recovers from its peers |
| Any other invalid or missing data | An error names the file and offset, all data files move to `quarantine-N/`, and the node recovers from its peers |
| A newer format version, an I/O error or a locked directory | The server exits with an error |

### Assumptions about the disk

- `fdatasync` and `fsync` return only once the data is on stable storage.
- A power loss may keep any subset of the unsynced blocks and directory operations. It does not damage
  bytes that are rewritten with the same value: a batch shares its first block, of the device's logical size, with the previous one.
- A failed sync may drop the dirty pages. Its data is therefore written again, and a start evicts the
  page cache before it reads the log and the state.

## Details as of 0.4.0: snapshots and checkpoints

Both read one incremental copy of the keyspace, without `fork`. Its position is that of the state when the
last chunk is read, and it counts once that position commits. A checkpoint starts when the log exceeds both
`--checkpoint-log-size` and the size of the last checkpoint. As many log bytes as the data has grown since
count a quarter, because a checkpoint would only write them again.

Members stagger their checkpoints. The shard time is divided into round-robin slices of 1 to 2 s per 256 MiB
of data, and a member starts in its last slice before the log would reach that limit, but not below two thirds
of it. A checkpoint leaves the disk idle for as long as each chunk took to write, unless it has written less
than four times what the log has grown meanwhile. It starts earlier on a disk that fills.

The nodes of a server take turns, until a log is half as long again as its limit. While the others write, a checkpoint has chunks of a quarter
of `--snapshot-chunk-size`, at least one every 20 ms, and only as many as give each node its turn in time. `BGSAVE` is not slowed like that.

A snapshot's receiver first discards its state, so it never holds two copies, and writes the chunks to disk
as they arrive. It does not serve or lead until a snapshot is installed. A new primary that sends a snapshot before
its first commit suspends its own checkpoint, and sends chunks of four times `--snapshot-chunk-size` if the receiver keeps up.

Failures, as on a full disk, are retried with exponential backoff:

| Operation | First delay | Longest delay |
|---|---|---|
| Log write or checkpoint activation | 100 ms | 800 ms |
| Snapshot. A restart of the receiver ends the delay | 50 ms | 5 s |
| Checkpoint. `BGSAVE` ends the delay | 1 s | 16 s |
