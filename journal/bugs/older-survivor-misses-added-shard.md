# A survivor of format 1 or 2 serves slots of a shard that it has never heard of (open)

**Found by** a developer (a model), from a tester's leads about [discoverable shards](survivor-misses-added-shard.md). An upgraded
replica of a shard of format 2 missed `add-shard` and a migration. After its recovery, it served the slot.

**Cause.** Only a shard of format 3 waits until its target is discoverable. A primary of an earlier release cannot be made to wait, and
the survivor's disk equals that of a cluster that never grew. Left to try: the same wait on an upgraded primary of an older shard.

**Partial fix.** `add-shard` refuses to plan a shard while a member of a [reachable](add-shard-ignores-shard-without-quorum.md) shard of format 1 or 2 is not serving. That leaves a member that fails
between this check and storing the new map, a shard that is wholly down at the check, and the command of an earlier release.

**Cost.** Until the upgrade has finished, a dead member must be started or replaced before `add-shard`.

**Tests.** `test_add_shard_refuses_while_a_member_of_an_older_shard_is_down`.
`test_survivor_serves_no_slot_of_a_shard_that_was_added_during_the_upgrade` adds the shard with the command of 0.2.0, and is expected to fail.

The leads themselves did not reproduce:

- The first record lists all shards without a wait. But the shard stayed in format 2 while the member that had missed the addition was down.
  A member that answers but lags was not tried.
- The only shard that knew the target was removed. The survivor served no outdated value
  (`test_recovered_shard_serves_no_slot_of_a_shard_that_only_a_removed_one_knew`).
