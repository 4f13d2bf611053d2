# Loaded scripts and functions as cluster state

## Problem

A script lived in one node's memory, and each proxy broadcast `SCRIPT LOAD` without waiting. Restarted and new nodes lacked
it, and a delayed load could follow a flush. Clients recover from `NOSCRIPT`, but none recovers from a missing function.

## Options

None but the last was built, so these are arguments and not measurements.

| Option | Why not |
|---|---|
| A record of the cluster map | Each primary rewrites its stored map at every membership change, and proxies receive the map. Sources of megabytes do not belong there. Gossip also has no acknowledgement |
| One shard, such as the owner of slot 0, orders all changes | The state must then move with that slot through migrations and recoveries, and the other shards still need a copy |
| One last-writer-wins value for all libraries | Concurrent loads of different libraries would lose one that was acknowledged |
| One last-writer-wins entry for each script and library, in every shard's log | Chosen |

## Design

The node with the command reads the highest sequence from every primary, and then stores the change on every primary with the
next one. Control records already roll back, replicate, and appear in snapshots and backups, so the logs needed nothing new.
Concurrent changes are ordered by a hash of their content and not by a node ID. So the copies of one command that a cluster
client sends to 360 nodes mostly get one version, and each log stores them once.

Three cases needed more:

- **Cluster clients** send `FUNCTION LOAD` to each primary, and fail if the second says "already exists". Plain idempotence
  would hide that error from programs that rely on it. Each node accepts an equal change once, as separate servers would.
- **A new shard** could copy the catalog just before a change whose sender does not know that shard. A primary answers a pull only
  from a shard that it knows, and confirms with a digest of its shard IDs, which the sender compares with its own.
- **Applications load scripts when they start**, also while a shard is down. `SCRIPT LOAD` skips a shard after 1 s of silence,
  because its effect there is `NOSCRIPT`. An outdated function would be a wrong answer, so other changes get `UNKNOWN`.

The proxy's registry stays for one promise: `EVALSHA` works on every shard after an `EVAL` on one. Its broadcast of loads is deleted.

## Limits

A first load that reaches N nodes at the same time sends its source from each to every primary. Asking for missing digests in the
first round would not help, since all lack it then. This was not measured at 120 shards.

Each change visits every entry. Valkey's test that loads 10,000 libraries one by one had not finished after 20 s, so each entry now counts
1 KiB, which bounds each kind at about 4,000.

## Valkey's tests

Of `unit/functions` from Valkey 9.1.5, run against one shard, 81 pass. Eight fail: two on the text for surplus arguments, one on a
description beyond the memory limit, three on `maxmemory 1`, and two on state that an earlier failed or skipped test leaves. Skipped were those
that need `DEBUG`, a second server, a running function, lazy freeing or 10,000 libraries, and the one on the load timeout's text.

## Cost

One run of the survey's `families` group on a loaded machine, as an indication only: `FCALL` with one `INCR` took 4.7 and 4.2 µs of CPU time
in the survey's two tables, and `EVAL` 4.4 and 4.3 µs. redis-py's cluster client loaded a script on six shards in 8 ms, and a library in 6 ms.
