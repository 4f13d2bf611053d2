# The survey had two gaps during an upgrade

**Found by** a tester's leads, and reproduced on real processes with 0.2.0 (both by models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| When a partition healed, a recovered shard returned old values of a slot that had migrated, in 2 of 6 runs | The survey skipped an older shard as soon as a link showed its version, which can precede any gossip | It fetches that primary's whole map, by sending digests that match no bucket | `EarlierTargetTest` |
| An upgraded replica refused a slot after its migration had ended, and reported itself unavailable | A primary of 0.2.0 never clears `topology/unsettled-slots` | A replica ignores that record under such a primary, which serves the slot itself | `test_replica_awaits_no_survey_under_a_primary_of_version_2` |

**Cost.** One copy of the map from each older shard. Such a shard still cannot report a prepared slot.

A third lead was no bug. In 14 recoveries with restarts of emptied members, no key was lost. Ten had to be repeated, which is
[a known cost](force-outlives-recovery.md).
