# Neither release could back up through an upgraded seed

**Found by** an independent tester (a model). During an upgrade from 0.1.1, the old CLI said "the cluster map is malformed", and
the new one refused the old primaries.

**Cause.** `CLUSTER GETMAP` answered in the latest version.

**Fix.** Without an argument it answers in version 1 while the node has a link to a peer of that version. The present CLI names
its version. Always defaulting to version 1 was rejected: the CLI of 0.2.0 names none either, and would lose the zones and spares.
Late in the upgrade of a large cluster, a seed may have no such link. The new CLI's refusal names a seed that works.

**Cost.** One more request to a node of an earlier release.

**Tests.** `test_backup_succeeds_through_an_upgraded_seed` in `tests/faults/test_upgrade.py`.
