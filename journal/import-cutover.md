# Fencing every node before the first commit

## Problem

Release 0.3.0 extended the cut-over's pause to 300 s and set the fence on top of it. Three faults followed.

- A server checks `min-replicas-to-write` before its pause, and only when a command arrives. Writes that the pause already held, and all
  scripts, hung for 300 s. `unfence` then ran them on the old servers only.
- The pause also holds Sentinel's `PUBLISH`, so Sentinel promoted a replica. With `--no-fence` that replica was not paused.
- `unfence` started from a primary, and missed a promoted replica.

## Options

| Option | Result |
|---|---|
| Fence first, and never pause | A cut-over that fails while it fetches keys, or is killed, leaves the source down. Lifting the fence after a failure can end one that another run relies on, and `CONFIG SET` has no compare-and-set. Rejected |
| Keep the pause until the last commit | Any write after the final offset stays a failure, which is simple. But scripts hang for the whole cut-over, and a long one still makes Sentinel fail over, which changes the replication ID and prevents a resumption. Rejected |
| A 5 s pause that is renewed until only the commits remain; then fence all nodes, verify them, confirm the offset, and unpause | Chosen |

Without the pause, the fenced source expires keys again, and replicates that as `DEL`, `UNLINK`, `HDEL` or `SREM`, as it would a client's
command. These count as expiry only while the fence was observed before and after them. Two exact alternatives were dropped: `expired_keys`
has no stored base for a resumed run, and a token inside the fence's value changes the settings that operators know. A failed run no
longer fences an unfenced source again, because that would hide a client's deletion from the next run, and undo an operator's rollback.

## An `include` after the saved fence

If a configuration file sets `min-replicas-to-write` or `min-replicas-max-lag`, and then includes a file that sets it again, a restart ends
the fence. `src/config.c` of Redis 8.12 and Valkey 9.2 shows that the import can neither prevent nor detect that.

| Option | Result |
|---|---|
| Make `CONFIG REWRITE` append the fence | `rewriteConfigRewriteLine` appends only if the main file has no line for the setting. That case is safe, and has a test. Otherwise it overwrites the first such line and blanks the others. An alias counts as the same setting |
| Remove that line first, by rewriting the default value | An existing line of a numeric setting is rewritten even with the default value |
| Ask for the includes | `include` is a directive of the parser and not a setting, so `CONFIG GET` lacks it. `INFO` has only the main file's path, and no command reads a file |
| Infer the include from the values | The running value is the same whichever file has set it. `CONFIG REWRITE` does not load the file again, and only `DEBUG RESTART` does, which would end the fence that it tests |
| Redis 8.12's `config-rewrite-source-aware` | It appends after the include, but it is immutable and off by default, and other versions lack it |
| Also save `replicaof` with an unreachable address, whose line a primary's rewrite does remove | Cluster nodes refuse it, and Sentinel reverts it. The rollback changes the replication ID. Rejected |
| Also save another setting, such as `maxmemory 1` | The same include can override it, and it evicts keys or still accepts deletions. Rejected |

The case therefore stays in the fault model, beside the command line, which no server reports either.

## Which server is the primary

0.3.0 compared `sync_full` and `sync_partial_ok` with the known replicas, marked its own synchronizations with a rejected `PFSELFTEST`, and
stored replicas as aborted jobs. Each reconnection of a replica made it refuse, and each restart made it miss. All of that was deleted at first.
Sentinel does remember disconnected replicas, so the import asks it, at the address that it announces on the source. That costs up to 2 s,
twice, outside the pause. Without Sentinel, a former primary was then imported with status 0, so a [review](review-changed-tests-and-models.md)
restored the comparison and the marker for that case. The stored replicas stay deleted.

## The import as a replica

Acknowledging the real offset would end the 10 s wait of `SHUTDOWN`, but `WAIT` would count the import. Acknowledging only after
`REPLCONF GETACK` fails too, since `WAIT` sends it and a paused source does not. The link therefore keeps acknowledging 0, polls `INFO`
every 200 ms, and disconnects when `shutdown_in_milliseconds` appears. No reply keeps a link open without counting for
`min-replicas-to-write`, so the same poll disconnects when the import is what satisfies that setting.

## Large followed commands

Fetching a key after the target has refused its command would need a rewrite of the spool, and of every later command that read the key.
A collection has at most as many elements as its slot has spooled arguments, so the import decides before it spools the command. The limit
is 8 MiB for commands that copy. It stays at 256 MiB for range removals: at 8 MiB, the rate limiters of a large source would all be
fetched during the pause.

## Claims of deleted stream entries

Redis 6.2 keeps the pending entry and later versions remove it, but both log the same `XCLAIM ... FORCE JUSTID`. Fetching each claimed stream
would move every consumer group's stream into the pause, since `XREADGROUP` is logged in that form too. The import instead precedes each
claim of 6.2 with an `XACK`, after which `FORCE` creates the entry with the logged time and count. A file's version follows from its
preamble or its name: later versions append only to incremental files.

## New versions

Redis 8.10.5 and 8.12.2 and Valkey 9.2.2 were built from source, since conda-forge lacks them. Each was imported by `PSYNC`, `--scan`,
`--follow`, an RDB file, an append-only file with and without a preamble, and `RESTORE`, and compared key by key. The data had every older encoding,
hash templates, Roaring bitmaps and thousands of random `LMOVEM`, `ZMOVE` and `ZMOVEMEMBER` calls, as far as each version has them.
The tests keep small samples. Whole-file compression would need two more libraries for a setting that is off by default, and is refused by name.

## Details as of 0.4.0: the cut-over

Staged keys are invisible and do not expire, so no transaction shows in part and a hold that is renewed during the copy survives.
Three quarters of a shard's import budget can be staged before the cut-over. The CLI reports any excess, which lengthens it.

1. The CLI pauses the writes of the source's primaries, drains their streams, and fetches the keys that it could not follow.
   The source resumes 5 s after a failure in this step.
2. It fences every node, replicas included. Only then does it confirm that no node reports a failover or a migration, and that no client has
   written since step 1.
3. It ends the pause. The source answers every write, including those that were in flight, with `NOREPLICAS`.
4. It commits the slots, and repeats the confirmation. After a failure the fence stays, since no run ends one: run the same command with `--resume`, or roll back.

The fence adds 1,000,000,000 to `min-replicas-to-write` and `min-replicas-max-lag`, and runs `CONFIG REWRITE`, which the CLI also tries
before the copy. `unfence` subtracts that again. A restart overrides the saved fence if the command line has either setting, or if the configuration file has it both itself and in a later `include`.
No command reveals that, so check those files first.
The nodes are those of the source's cluster, or the connected replicas of a standalone server and all servers that its Sentinel knows.

| Case | Flag | Result with the flag |
|---|---|---|
| A node has no writable configuration file | `--allow-volatile-fence` | Its restart ends the fence |
| A node forbids `CONFIG`, or is Redis 6.2, whose scripts ignore the settings | `--allow-volatile-fence` | It also stays paused until it restarts. `unfence` disconnects the clients whose writes it has held |
| A replica or Sentinel of a standalone server is unreachable | `--confirm-primary` | The operator confirms that the replica has accepted no write, and will not be promoted |
| A standalone server without Sentinel, or one of its replicas, has served more synchronizations than it has replicas, as after a promotion or a reconnection | `--confirm-primary` | The same. The CLI excludes its own synchronizations by sending a malformed `PFSELFTEST` with each |
| A node of a cluster is unreachable. Entries without an address or slots are ignored | `--allow-incomplete` | The same |
| The source must keep serving other slots, databases or keys, which a fence would stop too | `--no-fence` | The nodes only stay paused for `--pause-seconds` (300). Move the selected keys' clients meanwhile |

A resumed run reads the source's backlog from the offsets that the finished slots have stored. If it finds a write, or the backlog or the
replication ID is gone, it publishes nothing and names the slots that may be stale. An expiry counts as a write unless the source is fenced.

Keys of any other earlier import, such as a rehearsal or a restored backup, cannot be verified. They would hide later writes and deletions, so
`--follow` fails at its start if a slot that it is to import has keys, and an import has published keys in it. Delete the keys, or add `--merge` if none
of them came from this source. With both `--merge` and `--replace`, imported keys win.

## Details as of 0.4.0: followed commands

The CLI replays most commands on the target. For the following, it fetches the keys during the pause instead, up to 64 MiB of key names and bookkeeping:

- A command that slotkv lacks (`ARSET`), a stored geospatial search, an argument that it refuses (`AGGREGATE COUNT`), a range by name, or a relative expiry, as in Redis 6.2.
- A command that spans slots or databases, or has both selected and other keys.
- A change of the TTLs of several fields, and `HDEL`, `HGETDEL` or `COPY` of a hash that has had field TTLs. Their results depend on which fields had expired.
- A command that may change too much at once, judged by its slot's size: over 8 MiB for `COPY` and the `STORE` commands, and otherwise 256 MiB.
- An `HSETEX` of a key named `NX`, `XX`, `FNX` or `FXX`, which Valkey 9.1 replicates without the key.
- A `PFCOUNT` that has stored its result, and a write to a key that `--skip-unsupported` has omitted.

The CLI keeps up to 20 bytes for each omitted key, and for each hash with field TTLs. A broken stream resumes from the source's backlog.
`FLUSHALL`, a `FLUSHDB` or `SWAPDB` of the imported database, and a script that Redis 6.2 replicates instead of its effects stop the import.

The source never counts the CLI for `WAIT` or promotes it. It does count it for `min-replicas-to-write`, so the import fails as soon as
the source would refuse writes without it. It also fails when the source begins to shut down, which would otherwise wait for it.
