# A restart of all locked nodes ends the lock of a shard's removal (open)

**Found by** a developer (a model), from the limit of [an earlier fix](failovers-bypass-shard-removal-lock.md). On real processes, all nodes
restarted during one `remove-shard`, and a second one then ran without waiting. The two can [exchange slots and fail](concurrent-shard-removals.md). No data is lost.

**Cause.** The lock is the name of a connection, and the command sets it once.

**Not fixed.** No fix was built. Locking again before each drain leaves the running drain unprotected. A durable lock needs a new record and a way to
release it after its command has died.

**Test.** `test_removal_lock_outlasts_a_restart_of_the_locked_nodes` is expected to fail.
