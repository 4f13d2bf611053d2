# An import read a source primary that had been replaced

**Found by** an independent tester (a model). A primary was cut off from its cluster, and its replica was promoted. An import of its slots
without `--follow` exited 0 with the data from before the failover.

**Cause.** Only the primaries that were read were asked for the topology.

**Fix.** After its snapshot, each shard's replicas are asked too. One that has left the primary and reports another owner fails the import. If one does not
answer, the primary must report `cluster_state:ok`. Requiring an answer from every node, as `--follow` does, would refuse a source with one failed replica.

**Cost.** A silent replica delays the import by about 10 s. Importing from a cluster that is down and has an unreachable replica needs `--allow-incomplete`.

**Forced promotion.** That rule missed `CLUSTER FAILOVER TAKEOVER` on a replica that neither the CLI nor the primary reaches: the import exited 0 without its writes.
The primary's state equals that beside a failed replica, so any silent replica of an imported shard now needs `--allow-incomplete` or `CLUSTER FORGET`.
`test_unreachable_replica_fails_a_snapshot_unless_that_is_allowed` replaces the test that required such an import to succeed.

**Tests.** `test_replaced_primary_is_not_imported_without_follow` and the next one.

**Follow-up.** The first test failed in 3 of 200 runs under load, with exit status 0. The primary listed its new replica as `slave -`, without a primary's ID, so the CLI
did not ask it. It now also asks such replicas: `test_promoted_replica_that_is_listed_without_its_primary_is_verified`.
