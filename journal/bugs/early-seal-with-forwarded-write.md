# An early seal carried an uncommitted write

**Found by** the simulator: seed 980,021,815 on 2caadc25. After a forced recovery that lost no committed entry, a migrated slot had its
part of an uncommitted transaction, and the transaction's other slot did not. No acknowledged write was lost.

**Cause.** A seal leaves early [only if the copied writes are committed](cross-shard-seed-failures.md). A batch can append two log entries,
one for the requests and one for the transfers, but the transfers got their `next_log_index` before both. So a chunk that forwarded a write of its
own batch recorded the preceding index as its dependency. That entry was committed, the seal left, and the slot plan selected the prepared copy.

**Fix.** `TransferManager::run_jobs` takes the index after the requests' entry. That also corrects the other values that were one too low in such a batch:
the position of a freeze, the message dependencies of a handoff, and the entry whose commit releases a staged chunk's undo memory.

**Cost.** None beyond that of the earlier fix, which now applies to these writes too.

**Test.** `MigrationCopyKeepsNoPartOfAForwardedTransaction`. The earlier test's write preceded the first chunk by several batches.
