# Servers with 260 nodes did not finish a full restart

**Found by** an independent tester (a model). Six servers with 520 empty shards were killed and restarted. No sampled shard served within 120 s.

**Cause.** Two loops, each of which grew with the delay that it caused.

- A route that had waited 225 ms tolerated any number of dials, so one long iteration dialed all 260 ports of a server. Each link replaced the one before, and its greeting
  looked up each announced node in each local node's routes. That took 40% of the event loops' time in a profile.
- Every membership query, to up to 53 nodes every 20 to 100 ms, came with a request for a bucket of the map.

**Fix.** The dials to a host at most double in one iteration, and an index finds the routes to an endpoint. Only every tenth round of queries fetches a bucket, and the
rounds are one interval further apart for each 128 shards. An earlier attempt, which only removed routes in constant time, had not been enough.

**Result.** On a loaded machine, twelve sampled shards served after 10 to 16 s in seven runs, against 42 s and twice over 45 s before. The longest iteration fell from 1.2-7 s to
about 1 s. The changes were not measured separately. In two more runs a sampled shard got no write. In the one that we examined, `cluster check` passed, and the script had taken
the members from `CLUSTER SLOTS` while slow replicas were withdrawn, so it could miss the new primary.

**Cost.** A discarded node may learn its fate up to 1 s later. Each node still merges every shard's new record into its own map, which is now most of the time.

**Test.** `LongIterationsDoNotDialEveryNodeOfAServer`. No test restarts 1,560 nodes.
