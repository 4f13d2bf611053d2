# `shard recover` on an old disk committed the survivor's abandoned handoff

**Found by** a developer (a model), from [a known remainder](handoff-without-approval.md), on real processes in format 2. The survivor's log ended with
a handoff that had been rolled back. The command named a member with an old disk, and the slot's keys were deleted.

**Cause.** A voter truncates such a handoff only if it forces the recovery itself. The command refused an emptied member, which has no map, but not an old disk.

**Fix.** It refuses if another present voter has a higher commit index and migrating slots, and names that voter. The voter with the highest
commit index is never refused. Truncation at a forced probe was not built: the probe does not say whether the logs are a quorum, so it could drop acknowledged writes.

**Cost.** During a migration, the command may have to be repeated with another `--node`.

**Open.** The command sees only applied state. So it misses an old disk whose commit index equals the survivor's, and a survivor that has not applied
the start of the migration. `CLUSTER RECOVER` has no such check: `RecoveryOnAnEmptiedMemberRevivesNoHandoff` is still expected to fail.

**Test.** `test_recover_refuses_an_old_disk_beside_a_survivor_with_a_handoff`.
