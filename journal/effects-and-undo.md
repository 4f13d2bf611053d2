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
