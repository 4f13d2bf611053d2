# Two failovers bypassed the lock of a shard's removal

**Found by** an independent tester (a model). The first two shards failed over during a `remove-shard`. A second one then ran beside it, and
[they exchanged their slots](concurrent-shard-removals.md) until one failed. No data is lost.

**Cause.** Each command locked only the primaries of its time.

**Fix.** It also locks each replica of those shards that answers and is not reported as down.

**Cost.** A few more requests to four replicas. A lock still ends with its connection, so the restart of all locked nodes during one drain [releases it](restart-ends-removal-lock.md).

**Test.** `test_removal_waits_for_a_lock_on_a_former_primary`.
