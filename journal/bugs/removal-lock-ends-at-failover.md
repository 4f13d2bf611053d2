# A failover bypassed the lock of a voter's removal

**Found by** a developer (a model), by reading. With a released primary, `replace-node` stalls between its count and its removal. After a failover another
command removes a voter, and after a failback the first removes a second one.

**Cause.** Each command locked only the primary of its time.

**Fix.** It also locks every serving member that answers, so the two commands have a node in common.

**Cost.** Four more requests to each member for such a removal.

**Limit.** A lock still ends with its connection, so the restart of every common node during the stall releases it. A released server offers no atomic check.

**Test.** `test_removal_in_version_1_waits_for_the_lock_of_another_command[former_primary]`.
