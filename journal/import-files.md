# Importing files exactly

## Problem

Two inputs gave wrong data with exit status 0. The RDB file of a node that was receiving a set of
2,000,000 members replaced the owner's copy with 9,856 members. The base of an append-only file (AOF)
gave the value from before the last rewrite. In both, the reader skipped the one record that said so.

## What the reader skipped

Checked against `rdb.c`, `aof.c`, `cluster_migrateslots.c` and `cluster_asm.c` of Valkey and Redis.

| Record | Safe to skip? | Now |
|---|---|---|
| Opcode 243 in Valkey | No: the keys of those slots are partial | They are omitted |
| Aux `cluster-asm-task` in Redis | No: the same, if its operation is `import` | They are omitted |
| Aux `cluster-slot-states` in Valkey | No: `MIGRATE` may have moved keys between snapshots | Refused. Only replication snapshots have it |
| Aux `aof-base`, `aof-preamble` | No: commands follow, in other files or in this one | Replayed, or refused |
| Aux `repl-id`, `repl-offset` | No: a replica's file revives deleted keys | The highest offset counts |
| Aux `slot-info` in Valkey, opcode 244 in Redis | No: only they show a cluster node, whose slots no other file should extend | Files with different keys in one slot are refused |
| Aux `lua`, `repl-stream-db`, `ctime`, versions, `used-mem` | Yes | Skipped |
| Idle time, frequency, table sizes | Yes | Skipped |
| Module aux, key metadata, functions | Were already reported as unsupported | Unchanged |

## Where to replay an AOF

| Option | Result |
|---|---|
| Send the commands to the target, as `--follow` does | Not built. The spool orders commands only within a slot, and a file offers no server from which to fetch the result of a `RENAME` across slots. The history would also have to fit the import budget |
| Load everything into a keyspace in the CLI | Not built. Exact, but takes the memory of the data: 222 MiB in the run below |
| Load only the keys that commands name, and stream the rest of the base | Chosen. It reads the base three times and the commands twice |

With a base of 1,000,000 strings (204 MiB) and 2,000,000 `INCR` on 100,000 keys, the import took 6.4,
6.8 and 7.3 s with a peak of 102 MiB. The base alone took 3.9 to 4.3 s and 100 MiB with the earlier
build. The runs alternated on four cores of a loaded machine. `--dry-run` uses the same local keyspace,
and predicted 222.37 MiB, which is what the server then reported.

A command that cannot be replayed marks its keys instead of failing at once. A HyperLogLog or stream
that was deleted long ago thus does not prevent the import.

A truncated tail is refused, although a server loads it by default. The CLI cannot tell a crash from an
interrupted copy, which lacks any number of acknowledged writes.

## Wrong guesses

- "The same command gives the same result." Random logs of Redis 7.0 and 8.8 differed from the replay
  until ranges by name over unequal scores were excluded. `--follow` had the same fault, which a wider
  random workload showed. It now fetches those keys.
- "An AOF records a slot import." Valkey's does. Redis sends that state only to replicas, and its log
  has just a `FUNCTION RESTORE` before the keys. Comparing keys between logs was not enough, since the
  receiver can hold keys that the owner has deleted. Logs that share a slot after that marker are refused.

## Details as of 0.4.0: append-only files

Name an AOF by its directory, the server's `dir`, its manifest or any current part. Each reads the base
and all incremental files. A single file, with or without an RDB preamble, works too.

The CLI replays the commands itself and imports only the final state, so commands across slots,
`FLUSHALL`, `SWAPDB` and `MOVE` are exact. No key expires during the replay. The keys that commands
name must fit in the CLI's memory. The rest of an RDB base is streamed.

A key is unsupported if its final value depends on a command that cannot be replayed: one that slotkv
lacks (`ARSET`), a stored geospatial search, `SORT ... STORE` with a `BY` or `GET` pattern, an argument that only the source
accepts (`BITOP DIFF`), a relative expiry, or a range whose result depends on the encoding. So is a hash whose
value or deadline depends on whether a field had expired at a `COPY`, `RESTORE`, `HDEL`, `HEXPIRE` or `HPERSIST`, since the log has no
times. A module's command or a logged `EVAL` stops the import, since its keys are unknown. `BGREWRITEAOF` on the source removes all
of these.

Redis 7.4.0 to 7.4.5 and 8.0.0 to 8.0.3, and Valkey before 9.0.2, log `HINCRBYFLOAT`, which keeps the field's TTL, as an `HSET` of one field, which removes it.
An AOF does not record which version has appended a command. So in any AOF, such an `HSET` of a field with a TTL makes its hash unsupported, until a command unconditionally sets or removes the TTL of that field alone, or overwrites the field.
From those versions, `--follow` fetches a hash that has had field TTLs after such an `HSET`.

Valkey 9.1 and Redis 8.8 neither log nor replicate a `BITFIELD` whose writes all fail on overflow, although it
may have padded or created its string. An AOF or a followed stream therefore lacks those zero bytes.
