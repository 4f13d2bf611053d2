# The retention deleted the last complete state of a standby

**Found by** an independent tester (a model), after [positions became transactions](copy-of-a-standby-splits-transactions.md).

**Symptom.** While a standby refused one key, `backup-status` reported current times, and a restore to them failed. After `--retention`, every restore failed.

**Cause.** Only the restore read `mirror-incomplete`. The index, from which the ranges and the retention are computed, did not have it.

**Fix.** Each stream records the times at which its shard has the setting, and 260 ms more for the shards' clocks. They are a gap, so `age_ms` grows, the retention
does not count them, and a restore takes the last complete time with a warning. A replaced stream that has only such times is deleted, so a long gap does not fill the disk.
A new field would have made the existing indexes of format 5 unreadable, so the times are entries of `slot_losses` without slots, which no earlier program has written.

**Cost.** Each position that is applied in pieces makes 260 ms of complete times unrestorable. Streams that an earlier build has written keep their incomplete times as
restorable ones, and the restore's own check still refuses those.

**Tests.** `test_retention_keeps_the_last_complete_time`. `test_part_of_an_oversized_position_is_neither_served_nor_copied` expected the default restore to fail. It now expects
the last complete state, and the failure with `--until`.
