# Settings as cluster state, and a zone for primaries

## Problem

A user's trial needed 360 `CONFIG SET`s for one change. A rolling restart reverted them, and `cluster check` passed with unequal
values. With three regions, the primary balance undid the operator's placement of the primaries within 25 s.

## Storage

Only the last was built, so these are arguments and not measurements.

| Option | Why not |
|---|---|
| The CLI broadcasts, and each node rewrites its file | It misses stopped and new nodes, and files are often read-only |
| Records like those of slot groups | A group lives in one shard and moves with its slots. Every shard needs the settings |
| A record of the cluster map | It reaches spares by itself, but gossip has no acknowledgement and no order of changes, and the map is stored lazily |
| A third kind of entry in the [script catalog](script-catalog.md) | Chosen. Ordering, durability, repair and new shards needed no change |

The catalog needed three additions. Spares have no log, so three primaries send them the settings twice a second. An unchanged value
still gets a new version, which ends each node's override. A flush of the libraries would have deleted every older entry that is not a script.

The cost is that a change needs a primary in every shard. Skipping a silent shard could let an earlier change win over a later one.
`CONFIG SET` therefore remains as a temporary override, instead of being refused for a cluster setting.

## Applying entries

- A serving node mirrors its catalog, so an uncommitted entry that rolls back also reverts the setting. Any other node only adopts newer
  entries, because its catalog is empty during a snapshot.
- A shard's memory limit was the smallest that a member reports. A returning member reports its flag until it has caught up, so after
  an increase of `maxmemory` it would make the shard refuse writes. Primaries ignore the reports while `maxmemory` is a cluster setting.
- A stored `max-output-memory` of 1 KB would lock out the CLI for good. Minimums for each such limit would only move the threshold, so
  there is one startup flag, `ignore-cluster-settings`. It is off because such a node differs from its cluster.

## The primary zone

It only narrows the eligible hosts in the input of the [existing planner](primary-balance.md), for each shard that has an eligible member in
the zone. A move for the zone is thus a move for balance: it has the lowest rank, needs an unimpaired successor, obeys the hold-offs
and waits for migrations, including those of hot slots. A new rank of impairment was rejected, because such a move ignores the hold-offs and the
counts of the hosts.

Two members with different preferences would pass the leadership back and forth, so neither a flag nor `CONFIG SET` can assign the zone.

In `PrimaryZoneTest`, three shards reach the zone in two elections, and have no further one in 30 to 45 s of a stable preference, outage, drain or
slow host.

## One run on real processes

On one loaded machine with 72 idle nodes, `config set` of three settings took 0.13 s. All 24 primaries were in the zone 14 s later, 12 on each of its hosts,
and again after `cluster restart`. Neither 120 shards nor a hot slot together with a primary zone was run.
