# Effects and undo records

## Problem

A primary executes speculatively, so each write must be reversible. Replicas, checkpoints and
migrations must reach the same state with another hash seed and another clock.

## Decisions

**One mutation path.** A primitive builds an effect, encodes it and passes it to the function that a
replica calls after decoding. Separate writer and replay code would be two implementations of each
operation. The encoder checks the decoder's rules, so a primary cannot log what a replica would refuse.

**Effects never consult a clock.** `HSET` on an expired key first emits a delete effect. Publishing an
import carries its own instant. Replay is strict: an effect on an absent key or element is an error,
so divergence shows at once.

**Undo by pointer.** Inverse effects would copy each overwritten value. Instead a small entry is
immutable, and a write keeps the old entry in a 48-byte record until its batch commits. That one record
serves all five types. Large values change in place and keep their removed elements in the same way.
Undo costs little: an overwrite takes 327 ns on a primary and 331 ns on a replica, which keeps no undo
record but decodes (medians of three runs, a million keys in 136 slots).

## Wrong guesses

- Copying a small hash for each field looked cheap. Creating a four-field cart with a deadline took
  1,591 ns (1,432-1,796) as five effects, and takes 970 ns (697-1,028) as two.
- `RENAME` began as a copy and a delete, which put a whole collection into one log entry. It now has
  its own effect and moves a pointer.
- Undoing a range write to an empty string allocated zero bytes. That crashed the slab allocator but
  not the sanitizer build, which uses `malloc`. Both builds now check the size.

## Merging an import

This describes the first version. [flat-tails.md](flat-tails.md) has the remedy.

Publishing moves the smaller table into the larger one in a single step. With a million keys on each
side that takes 112 to 220 ms, against a stall target of 20 ms. Two remedies were considered, and
neither was built:

- Serve both tables and merge lazily. An exact count needs the number of duplicate keys, so the first
  `DBSIZE` would stall instead.
- Build the merged table beforehand, and track the keys that change or conflict. Publishing would take
  time proportional to those keys. It needs a logged preparation step, so that replicas build it too,
  and 10 to 16 more bytes per key meanwhile. This is the more promising one.

Smaller import jobs avoid the stall today.

## Details as of 0.4.0: effect format

Log entries, checkpoints and migration chunks are sequences of effects. No effect depends on the hash
seed or on the receiver's clock. The enclosing file or message carries the version and the checksum.
Integers are LEB128 varints unless a size is given, and fixed-size ones are little-endian. A key, name
or value is a varint size followed by the bytes.

| Part | Present | Meaning |
|---|---|---|
| Header, 1 byte | Always | The kind in bits 0 to 5 |
| Staging ID, 8 bytes | If bit 7 is set | Without it, the effect addresses the served keys |
| Time | If bit 6 is set | Unix milliseconds in two's complement. Without it, there is no deadline |
| Fields | | As below, in that order |

| Kind | Effect | Fields | Result |
|---|---|---|---|
| 1 | Set string | key, value | Replaces the key. The time is its deadline |
| 2 | Set collection | key, value, type | The same, for a packed collection |
| 3 | Delete key | key | The key may be absent |
| 4 | Set deadline | key | The time is the new deadline |
| 5 | Write string range | key, value, offset | Fills any gap with zero bytes. An empty value at offset 0 releases spare capacity |
| 6 | Set element | key, name, value, type | Creates an absent key |
| 7 | Delete element | key, name, type | Deleting the last one deletes the key |
| 8 | Insert list item | key, name, type, index | Creates an absent key |
| 9 | Erase list items | key, type, index, count | Erasing all of them deletes the key |
| 10 | Rename key | key, name, type | Moves the value and deadline to the key `name` |
| 11 | Set slot status | slot, state, epoch, owner (8 bytes) | States 0 and 3 drop the served keys |
| 12 | Publish staged slot | slot, policy | Merges staged keys into served ones, as of the time |
| 13 | Drop staged slot | slot | Drops one slot of the staging area |
| 14 | Drop staging | | Drops the staging area |
| 15 | Drop slot tables | slot | Drops the slot's served and staged keys |
| 16 | Delete all keys | | Drops all served keys |
| 17 | Set record | name, value | |
| 18 | Delete record | name | |
| 19 | Add elements | key, value, type, index, count | From format version 2, in copiers. Equals `count` effects of kind 6 or 8. The value has a name and a value for each |
| 20 | Key event | key, index | From format version 2, in the log only. A keyspace notification. `key_event.h` lists the indexes |
| 21, 22 | Message, shard message | name, value, index | The same for `PUBLISH` and `SPUBLISH` to the channel `name`. The index is ignored |
| 23 | Splice string | key, value, offset, count | From format version 2. Replaces `count` existing bytes with the value, which is not empty |
| 24 | Set expiring hash | key, value, type | From format version 2, as are 25 to 27. Like kind 2. Each field's value ends with a 6-byte deadline, all ones for none |
| 25 | Set expiring field | key, name, value, type | Like kind 6, which removes a field's deadline. The time is the field's deadline |
| 26 | Set field deadline | key, name, type | The time is the new deadline |
| 27 | Add expiring fields | key, value, type, count | Like kind 19. Each element ends with its deadline plus one, or zero for none |
| 28 | Reserve string | key, index | From format version 3, in copiers. Raises the capacity of a large string to that many bytes, and changes no value |
| 32 | Retain slot | slot, index | From format version 4. Moves the slot's keys from the staging area `index`, or from the served keyspace if that is 0, to the effect's staging area |
| 40 | Overwrite item suffix | key, value, type, index | From format version 4. Replaces the last bytes of an item with the value, which has at most 64 |
| 48 | Replies | value | From format version 4. Changes nothing. The value has the logged replies of a proxy's writes |
| 56 | Change transactions | value | From format version 4. The value is a `TransactionChange`: a prepare, its removal, or a change of an outbox |

- `effect_kinds.h` describes each kind in one table.
- Types: 0 string, 1 hash, 2 set, 3 sorted set, 4 list, and from format version 4, 5 stream. List effects also apply to streams.
- States: 0 absent, 1 stable, 2 migrating, 3 reserved. Policies: 0 keeps live keys, 1 replaces them.
- An element is a name and a value. Set members and list items have empty values. A sorted-set
  member's value is its score as an 8-byte IEEE 754 double, never NaN.
- A packed collection has, for each element, a 1-byte name size, a 1-byte value size, the name and
  the value. Sorted sets are ordered by score, then name.

`SET k v PXAT 300` is encoded as `41 ac 02 01 6b 01 76`. An effect that is malformed, has an unknown
kind, or names an absent key, element or index is an error.
