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
