# One cut over all shards

## Problem

c155f7c copied each shard at its own instant. With a client that wrote a seat and then, on another shard, its
order, 6 of 814 restored orders had no seat. A hash with six fields of 64 MiB could not be backed up, because
a chunk had to hold whole effects and exceeded the reply limit. `--timeout` was checked only between attempts.

## Options

| Option | Why not |
|---|---|
| Cut at a common timestamp | Needs synchronized clocks, or a commit wait on every write |
| Cut first, then copy on write | Output is exactly the data, but one failover restarts every shard, and a write to a large value must first serialize it |
| Hold only the acknowledgements | A replica or a handoff still reveals the write |
| Pause with a log entry | Adds a commit to the stall, and a pause that survives failovers |
| **Follow all streams, pause in memory, validate afterwards** | Chosen. The spool holds all shards at once |

Only the last was built. Its validity check is the stream's length, not the lease: if nothing was appended
between pause and resume, the state was constant, whatever any clock did. The quorum round comes after the
resume, outside the stall. The cut is an offset and the streams continue, so a failed attempt loses nothing.

A handoff can be between its two commits at the cut, when no shard owns the slot. Retrying would rarely succeed
with 300 slots moving, so the CLI publishes the target's prepared copy itself.

## Measurements

Slowest write of one sequential client during a backup, five runs each, all nodes on four shared cores with
`--durability replicated`:

| Shards | Streams polled every | Attempts | Slowest write |
|---|---|---|---|
| 3 | 10 ms | 1 | 2.4 to 4.3 ms |
| 120 | 10 ms | 6 to 26, with pauses of up to 60 ms | 26 to 53 ms |
| 120 | 100 ms | 1 | 4.4 to 14.7 ms |

I had guessed that polling an idle stream is free. Each poll is a quorum round, and 12,000 of them per second
saturated the cores.

A shard that runs writes of 150 ms back to back cannot answer within the others' 15 ms. `BACKUP PREPARE` first
stops those writers with the backpressure of [stream-termination.md](stream-termination.md).

## Details as of 0.4.0: how the cut works

1. The CLI copies each shard's stream from its primary, and then keeps reading that
   shard's writes. After a failover it copies that shard again, while the others continue.
2. Once all are copied, it pauses the writes and transfers of all primaries. Reads continue.
3. When all have answered, it resumes them. Each primary reports the length of its stream at the pause, once
   that state is committed and a quorum has recognized it as the primary.
4. The CLI replays each stream up to that length. A slot belongs to the shard with its highest epoch. If the
   source had handed it off and the target had not activated it, it is the target's prepared copy. The CLI also applies each
   prepared part of a transaction whose deciding shard holds its commit.

Writes wait for about one round trip from the CLI to the slowest primary. A pause ends by itself at its limit, at first 15 ms, so
a CLI that stops or dies delays them no longer. A primary whose state has changed since the pause began refuses
step 3, and the CLI repeats the cut. No clock decides whether a cut is valid. After 20 failed attempts, as
when the CLI is far from a primary, it doubles the pause every four attempts and says so.

| `BACKUP ...` | Reply |
|---|---|
| `BEGIN FOLLOW` | The ID of a stream that lasts as long as this connection. Its chunks have at most 4 MiB, and may end inside an effect |
| `BEGIN` | `OK`. The stream has whole effects, and ends once it has caught up |
| `READ` | A chunk, and the shard time if the stream has caught up, or else null |
| `PREPARE id` | `OK`. The heaviest writers wait until `RESUME`, for at most 500 ms |
| `PAUSE id milliseconds` | `OK`. All writes wait until `RESUME`, for at most that long (1 to 1,000) |
| `RESUME id` | The stream's length and the shard time at the pause, or an error |
