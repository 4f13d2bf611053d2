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
