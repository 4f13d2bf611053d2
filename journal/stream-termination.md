# Every stream ends

## Problem

On c155f7c a migration beside four clients that repeated a `ZUNIONSTORE` of 20,000 members was unfinished after
70 s, six snapshots in a row failed silently, a renamed sorted set kept a checkpoint growing, and a list under
a 65,000-byte name took 650 MB. Reading the code found more of the kind: each `IMPORT COMMIT` restarted the
slot at the cursor, one `COPY` above `repl-backlog-size` broke every stream, a queue could grow ahead of the
cursor without any backlog, and pieces were sized by the mean element.

## Structure

| Cause | Options | Choice |
|---|---|---|
| A rename restarts a value | Delay the rename; pin the value by address; move its progress to the new name | The last. It needs no waiting and no stable address |
| The receiver may lack the key to rename | A new "rename if present" effect; count the sent elements; a placeholder element | The placeholder, which works in format version 1. A count is only a lower bound, because an overwrite looks like an insertion |
| A rename out of the migrating slots and back | Charge the writer; keep the value under an alias | The alias |
| A publication restarts a slot | Copy staged tables first; advance through all tables of a slot together | The second. The first leaves published keys ahead of the cursor whose deletions are not forwarded |
| The key is repeated for each element | A "same key" flag; one effect with many elements | The effect. A flag makes decoding stateful, and a migration's target would expand it into its log. The checkpoint above now has 337 KB, of which 213 KB are slot statuses |

Not built: replacing a large forwarded value by "copy it again later". The output would not depend on such
writes, but the end of the copy still needs backpressure.

## Backpressure

The size of the backlog is the wrong signal, since writes ahead of the cursor add work but no backlog. The debt
counts both. Bytes alone do not bound the duration either, because a reader advances once per batch or commit, so a
long batch also reserves time.

Seconds beside one client that repeats a `COPY` of a million members, which also makes the data 1.4 times as
large. Six nodes shared four cores with other work, and idle runs varied from 2.2 to 3.4 s.

| Step | Backup | Migration |
|---|---|---|
| Debt, and three times a long batch; a reader is stalled after 500 ms | 22, 60 | 30 |
| Time for which the node itself holds the chunk is not the reader's stall | 8.3, 9.0 | 9.3, 10.0 |
| Eight times a bulk write | 23 | 9.3 |
| At most 1 MiB of extra keys per chunk; the reserved time outlasts catching up | 6.0, 7.6 | 9.6, 12.3 |

Two guesses were wrong. I took a silent reader for a dead one, but its reply was waiting for replicas that were
applying the `COPY`, so each timeout released the next `COPY`. And I released the writers as soon as a stream had
caught up, which let one more in before every attempt to cut.

On cores that were oversubscribed about threefold, fixed limits showed: beside a `ZUNIONSTORE` of 300,000 members, a
snapshot took 31 s (idle: 4.9) and migrations 36 and 54 s (idle: 6.9 and 4.4). The stall timeout now grows with the
longest bulk write, and the reserved time may reach 15 s instead of 5. I could not repeat that load to confirm the gain.

A charge per connection misses a client that reconnects, or a large pool. So a large write that finds a stream
behind is rolled back and waits. That runs it twice, once for each such connection.

Light writers are never delayed, even if together they outrun the receiver. Otherwise one replica behind a slow
link would throttle the checkouts of its shard. The copy then fails and logs its backlog.

## Copies beside repeated writes

```sh
python3 -m benchmarks.measure_copies
```

Seconds for a slot with a million strings and sorted sets of 1.3 million members, in one run with six nodes on
four cores of a 32-core AMD EPYC virtual machine that other work shared. The two idle runs show the noise. A
snapshot includes the replica's restart, and a backup the writing of its files.

| Repeated write | Checkpoint | On a replica | Backup | Snapshot | Migration |
|---|---|---|---|---|---|
| None | 0.7-0.8 | 0.8-0.9 | 2.8-3.2 | 2.4-3.2 | 2.6-4.4 |
| `ZUNIONSTORE` of 20,000 members, four clients | 0.8 | 0.6 | 3.6 | 3.1 | 4.7 |
| `ZUNIONSTORE` of 300,000 members, two clients | 1.3 | 0.8 | 5.2 | 3.9 | 7.1 |
| `COPY` of a million members, which enlarges the data | 2.1 | 1.1 | 7.5 | 6.2 | 11.7 |
| `SET` of 1 MiB, eight clients | | | 3.4 | 3.0 | 3.8 |
| `RENAME` of a million members | 0.9 | 0.8 | 2.7 | 2.8 | 5.7 |
| The same, through a slot that does not migrate | 0.7 | 0.9 | 3.8 | 2.9 | 6.8 |

## Details as of 0.4.0: size

The output is linear in the data plus the writes during the copy.

| Event | What the copier does |
|---|---|
| A large value | Sends it in pieces, each with the key once. A chunk has at most 4 MiB plus one element |
| `RENAME` | The receiver renames what it has of the value, and the copy continues under the new name |
| `RENAME` out of the migrating slots | The target keeps the value under a private name until the handoff, in case it returns |
| `IMPORT COMMIT` | The receiver repeats the publication on the part of the slot that it has |
| `FLUSHALL` | The receiver repeats it |

A shard that is still at format version 1 repeats the key with each element.

## Details as of 0.4.0: backpressure

Whoever creates the backlog pays for it. Each byte written to the streamed slots adds three to the copier's
*debt*, and each byte read repays one. Chunks grow with the write rate. The zeros that `SETBIT` or `SETRANGE`
adds count as the writer's bytes, and raise a migration's debt to at most 20 MiB if the string is soon deleted. A copier is *behind*:

- while its debt exceeds 16 MiB. This bounds the output at 1.5 times the data, plus 8 MiB and the last write;
- after a batch of requests that took 3 ms or more, for twice as long, or eight times if it wrote
  256 KiB. This leaves the copier most of the node's time. Slow reads within that time do not extend it.

While a copier of the primary, or the checkpoint of a healthy replica, is behind, *heavy writers* wait before
their next write. These are connections that have lately written over 8 MB/s, or whose writes are slow, such
as `COPY` and `ZUNIONSTORE` of large values. Any write of 64 KiB or more waits too. Other writers and all
readers continue, unless they outrun a migration. A copier delays nobody once its receiver has been silent for 500 ms (2 s for a migration),
or for twice its last interval between chunks or the longest bulk write, up to 4 s.
