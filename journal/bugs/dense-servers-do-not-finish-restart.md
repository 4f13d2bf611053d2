# Open: servers with 260 nodes do not finish a full restart

**Found by** an independent tester (a model).

**Symptoms.** Six servers with 520 empty shards were killed and restarted. No sampled shard served within 120 s.

**Cause.** Membership queries create a route for each pair of nodes, and removing a route from its lists took linear time.

**Tried.** `PeerRouter` now removes routes in constant time, except a single one from a link's queue. On four shared cores, still no sampled shard
served within 120 s, and the loops were delayed by up to 10 s. The number of routes remains quadratic. No test shows it, because it takes 1,560 nodes.
