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
