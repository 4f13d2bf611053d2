# Slot stream

## Problem

Checkpoints, replica catch-up and migration copy a keyspace that keeps changing, without `fork` and
without a stall. One value can have a million elements.

## Options

These were compared on paper, and only the last was built.

| Option | Objection |
|---|---|
| A point-in-time copy that serializes a bucket before its first write | A write to a large collection would serialize all of it first. Each bucket needs a version |
| A fuzzy copy, then log replay that skips what each chunk already has | List and range effects are not idempotent, so the receiver needs the source's log position for each key |
| One ordered stream: copied keys, and later effects on keys behind the cursor | While a stream is open, the source decodes each batch once more |

The receiver only applies effects, and the write path does not know about streams.

## Cases that needed care

- Effects are filtered when a batch is sealed, and by then the keyspace reflects later effects too. So
  the filter reads only the cursor.
- A large value has its own cursor, and effects on it are clipped to the part that was sent. The
  receiver's part can become empty and vanish, so the deadline is sent last.
- The plan was to restart the current slot on any structural effect. Dropping a table needs no restart,
  because the receiver can drop its subset. Only publishing does.
- A key that is renamed from ahead of the cursor to behind it is queued to be copied again. If its slot
  is published before that, the stream breaks.

## Evidence

Streaming takes 57 ns per 100-byte key (48-97) and staging 229 ns (228-836), with a million keys in 136
slots. Page faults dominate the profile of the slow staging runs.

The property tests run three streams beside a random workload with rollbacks, and compare each finished
copy. 600 runs with fresh seeds passed. Of eleven bugs seeded one at a time, seven of them in the
stream, the storage tests caught ten. The survivor ignored a key that is emptied and recreated with
another type while it is being copied. That case now has its own test, which catches it.
