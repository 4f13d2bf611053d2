# A mirror never reconnected to a standby that had returned to old disks

**Found by** the developers' own test. The test of that case timed out once under load: the mirror got `MOVED` for ever.

**Cause.** The restored nodes elected a primary in a term that the mirror had already seen with another one, and a merge keeps the
later record.

**Fix.** If a node that its map names is no primary, the mirror replaces its map with that of a serving node.

**Cost.** One more fetch of the map in that case.

**Tests.** `test_standby_that_has_lost_acknowledged_writes_is_copied_again` now raises the term before the disks are restored.
