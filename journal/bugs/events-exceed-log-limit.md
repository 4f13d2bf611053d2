# Keyspace events bypassed the limit on a transaction's log data

**Found by** an independent tester (a model). 2,000 commands that changed nothing, but recorded five events with a long key each,
made a log entry of 650 MB.

**Cause.** `KeyWriter` checked its limits after each change, and not after an event.

**Fix.** It checks them after each event too. No cost without events.

**Test.** `MemoryLimitsTest.KeyspaceEventsCountAsLogData`.
