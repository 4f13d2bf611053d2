# A replica that had been slow refused reads

**Found by** an independent tester (a model). After seven pauses of 0.2 s, a healthy replica answered reads and read-only
transactions with `MOVED` for 10 s.

**Cause.** Admission redirected on every withdrawn replica, to make clients reload the map. Three test changes had hidden
this: a retry in `assert_shard_contents`, `evict-slow-hosts no` in one test, and a short hold-off in the fault scenarios and
the simulator.

**Fix.** Only an operator's drain redirects. Those test changes are undone, and the scenario of F3 has the default timeouts.
Integration tests keep their higher threshold and short hold-off, which no longer affect whether a read is served.

**Cost.** A client reads from a slow replica until it reloads its map.

**Tests.** `SlowReplicaLeavesTheMapAndRefusesAFailoverButServesItsReaders` and
`test_replica_that_was_judged_slow_refuses_no_read`.
