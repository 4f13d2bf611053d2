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

Changes of libraries and settings have since gained [a sequencer](bugs/catalog-changes-have-no-order.md).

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

## Details as of 0.4.0: loaded scripts and libraries

**An acknowledged `SCRIPT LOAD`, `SCRIPT FLUSH`, `FUNCTION LOAD`, `DELETE`, `FLUSH` or `RESTORE` holds for the whole cluster**,
also after restarts and failovers, and on nodes and shards that join later. Send it to one primary or to a proxy. The two
`SCRIPT` commands also run on a replica. A script that only `EVAL` or `SCRIPT CACHE` has seen stays in that node's cache, which a restart empties.

Every shard keeps this *catalog* in its log. The node that gets a change reads the highest version from all primaries, and then
stores the change on all of them with the next version. So a change follows all that were acknowledged before it was sent. Concurrent
ones are ordered by a hash of their content, equally on all shards. A `SCRIPT LOAD` of a new script thus takes two round trips and a commit on every shard: send generated scripts with `EVAL` or `SCRIPT CACHE`. Each primary compares its catalog with
another's twice per second, unless it is empty. A new shard copies it before it reports a script or function as missing.

| Case | Result |
|---|---|
| A shard does not answer | `SCRIPT LOAD` succeeds after 1 s, and that shard answers `NOSCRIPT` until it has caught up. Any other change gets `UNKNOWN` after 3 s, as does a load that no shard confirms. Repeat it, with `REPLACE` |
| A cluster client sends the change to every primary | Each accepts it once. A repetition on the same node, or through a proxy, gets `already exists` or `Library not found` |
| Different changes of one library run concurrently | Both can succeed, even without `REPLACE`, and the later one holds. If two such libraries define one function name, the later one hides the whole earlier one, also from `FUNCTION LIST` and backups, until either is deleted or replaced |
| A replica lags | It catches up before it lists anything, reports it as missing or calls a function without keys. Without a primary, it refuses these for functions. A call with keys after `READONLY` can run the earlier version of a function, as it reads earlier keys |
| `SCRIPT LOAD` inside `MULTI` | It answers at once, and spreads afterwards. With over 64 such loads in progress on a node, it only fills the cache |
| A proxy has seen a script that was flushed elsewhere | `EVALSHA` through that proxy sends the source again, as `EVAL` would |
| A node is in no shard | It refuses functions, and its `SCRIPT` commands affect only its cache |
| A member runs 0.3.0 | Functions are refused. `SCRIPT LOAD` reaches only one node's cache, and that of the proxy that it passes. A node's `SCRIPT FLUSH` empties only its own |
