# One old and one empty disk commit a survivor's abandoned handoff (open)

**Found by** an independent tester (a model), who followed the manual's advice to start every member before `shard recover`. In a shard of format 2, the survivor's log
ended with a handoff that had been rolled back. The shard elected the survivor without any command, and the slot's keys were deleted.

**Cause.** After a reboot, an old disk looks like a current one. The members count one lost disk, and only a forced recovery [truncates a handoff](handoff-without-approval.md).

**Not fixed.** No fix was built. No command runs that could refuse, and truncation in an ordinary recovery could drop acknowledged writes. Two faulty disks exceed the
fault model. The manual now says to move the old data directory aside first: beside two empty disks the survivor waits, and `shard recover` keeps the keys.

**Test.** `test_old_disk_and_empty_disk_commit_no_abandoned_handoff` is expected to fail.
