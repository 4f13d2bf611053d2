# A new member said that it was replaced

**Found by** the simulator, and reproduced on real processes. Power was lost within two seconds of a replacement. The new member told
the operator to empty its data directory, and `shard recover` refused it, although it could have the only copy.

**Cause.** The stored map was older than the replacement, and a record without the node passed for its removal if it had the log's term.

**Fix.** Such a record counts only if it has superseded one that listed the node, or has a later term. The command applies the same rule.

**Tests.** `ShardTest.NewMemberDoesNotTakeAnOlderRecordForItsRemoval`, `test_recover_accepts_a_member_that_no_stored_map_lists_yet`.
