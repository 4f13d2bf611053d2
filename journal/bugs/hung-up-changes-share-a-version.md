# Shards kept different libraries or settings after an upgrade

**Found by** a tester (a model), as a regression of [an earlier fix](library-change-outlives-its-client.md). During an upgrade, two clients
replaced one library concurrently and hung up. `FCALL` then returned 11, 10 and 11 on three shards, also after the upgrade. Cluster settings
take the same path.

**Cause.** So that it loses a tie, each such change got the content hash 1. Two of them thus shared a version, and the repair compares only versions.

**Fix.** The change keeps the upper 40 bits of its hash as a small number.

**Cost.** Two such changes collide once in 2^40 races, and one wins a tie with a connected client's once in 2^25. Shards that have already
diverged converge at the next change of that library or setting. No release had the bug.

**Tests.** `UpgradeLibraryOrderTest.ConcurrentLibrariesOfHalfClosedConnectionsConverge` and `ConcurrentSettingsOfHalfClosedConnectionsConverge`.
