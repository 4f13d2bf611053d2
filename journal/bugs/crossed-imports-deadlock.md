# Two imports and two migrations waited for each other

**Found by** an independent tester (a model). Each committing import held the budget that the migration of the other's slot needed.
None ever ended.

**Cause.** The source defers the pull of a migrating slot, and a deferred pull always counted as progress.

**Fix.** It does not while a migration is queued on the same shard, so `import-idle-timeout-ms` applies.

**Cost.** A shard cannot see the cycle. So both imports can roll back, and so does one that blocks a migration for 30 s without a cycle.

**Tests.** `CommitsThatBlockTheMigrationsOfEachOthersSlotsEnd`.
