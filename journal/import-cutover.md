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
