# Scan cursors across processes

A cursor is a position in hash order, and each process drew its own hash seed. An iteration that
alternated between two released nodes returned 1,498,944 of 2,000,002 keys, without an error.

| Option | Result |
|---|---|
| A fixed seed | Anyone can compute colliding keys |
| A fingerprint of the seed in the cursor; restart the table if it differs | Correct, but calls that alternate between members never finish a table larger than `COUNT` |
| The same, and return the whole table | Ends, but one call returns millions of elements |
| A random seed in the shard's log | An upgraded node must rehash all its tables while it serves |
| A seed derived from the cluster secret and the cluster ID | The cluster ID is a record in the keyspace, and is unknown before loading |
| **A seed derived from the cluster secret and the shard ID, and a fingerprint** | No format change. Only a migration, an upgrade or a new secret restarts a table |

JavaScript numbers limit a cursor to 53 bits, which leaves 7 for the fingerprint of `SCAN`. Zero marks
the cursors of format version 1, so those are always recognized. A version 1 node would take a new
cursor for the end of the iteration. We tried to find an encoding that it reads as an earlier slot,
but then its own cursors are not recognizable. So during an upgrade new nodes stop only between tables.
Alternating between a released and a new node returned all 2,000,002 keys in 1,001 calls.

## Cost

A checkpoint now arrives in the hash order of the node that loads it, so a growing segment fills from
one end and probes further. CPU time to apply 2 million keys, lowest to highest of four alternating runs:

| Hash tags | Another seed, ns/key | The same seed |
|---|---|---|
| 1 | 290-528 | 308-404 |
| 500 | 174-183 | 285-304 |
| 5,000 | 151-154 | 187-237 |
| 60,000 | 166-305 | 171-248 |

We expected that shuffling each segment's entries in the stream would remove the difference. It did
not (260 ns with 500 tags): the receiver's segment is still wider than the range that has arrived.
Sending a table's size first, so that the receiver splits in advance, was not tried. Migrations pay
this too, since [all shards with a secret share one seed](bugs/scan-repeats-migrated-slot.md).
