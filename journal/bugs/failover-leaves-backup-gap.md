# A failover left a gap in a continuous backup

**Found by** an independent tester (a model). After `CLUSTER FAILOVER`, 20 orders and a `FLUSHALL`, no restorable time had the orders, and
`backup-status` did not list the flush. A restart of the follower had the same result.

**Cause.** A stream was one `SlotCopier` of one primary. It had no log position, so each new primary needed a whole copy.

**Fix.** After its copy, a stream reads committed entries from a `ChangeHistory`, and its marks have log positions. A replicated record makes
every member keep that history, so any new primary can continue. The follower lists only bytes through a mark with a position, and appends
to the same file. A shard also stores its last flush, so a copy shows one that was in an unavoidable gap.

The same change ended a second bug of that tester: two followers beside two mirrors never renewed their copies, because a node served
four streams, each with its own backlog. Streams now share the history, and only concurrent copies are limited.

**Cost.** Up to `repl-backlog-size` of memory on every node, while a follower runs and for an hour afterwards. The new follower refuses shards
below format version 5. A stream of 0.4.0 has no position, so the change of followers leaves one gap.

**Tests.** `tests/integration/test_backup_resumption.py`, `ChangeStreamTest`, `test_restored_states_are_prefixes_under_faults`.
