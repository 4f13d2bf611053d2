# Restarted voters of 0.2.0 ended a survey with outdated maps

**Found by** a developer (a model), from the limit of [an earlier fix](deposed-primary-ends-survey.md), and reproduced on real processes. A source's replica
missed a migration to a shard of 0.2.0. All nodes lost power, and only that replica and two of the target's members returned. After `shard recover`,
the replica returned an overwritten value of the migrated slot.

**Cause.** An earlier release stores its map seconds after a change, and merges the assignments of its log only while it serves. It sends the map in any role.

**Fix.** The survey sends a `MembershipQuery` before each request for a map, and counts a map only after the reply. 0.2.0 answers another shard's
query only in a serving role. No format changes.

**Cost.** One more message for each member of an older shard. A recovered shard waits while an older one does not serve, as it does for a current one.

**Tests.** `test_outdated_maps_of_a_rebooted_shard_end_no_survey` and `test_survey_ends_beside_two_serving_members_of_an_earlier_version`.

**Open.** Format version 1 drops that query, so its maps count as before, and its case of the first test is expected to fail. Ignoring its maps was
rejected without a trial: each upgraded shard that has ever had a forced recovery would refuse all requests until the end of the upgrade.
