# Three ways for an abandoned library change to undo a later one

**Found by** a tester (a model), as gaps in [the presence check](library-change-outlives-its-client.md).

| How it showed | Cause | Fix |
|---|---|---|
| A paused proxy had `FUNCTION FLUSH` and `LOAD` of a closed connection. The library returned after a later `DELETE`, 6 of 6 times | The first change passed because its content was equal, and marked the entry as its client's own, which exempted the second | A change that replaces later, equal content does not mark it. A proxy renews the presence for equal content too, so that old content does not count as later |
| A rollback on a paused primary was undone, 33 of 82 times | It shared a version that its node had stored after the submission, but the abandoned change's node long before | It shares only a sequence above that of the first read of all shards since its submission |
| A client gave up on a paused proxy within 5 ms, 28 of 30 times | The time in the backlog was rounded down by 10 ms | It is rounded up by the kernel's tick, if it exceeds one |

**Open then,** and [fixed since](half-closed-change-in-the-backlog.md). A connection's age is unknown on a Unix socket, where a half-close in the backlog of a paused proxy therefore still undoes a later change. A close
is safe there. The time of the last poll is no substitute: a stopped process returns from its poll without events. On TCP, an accept within two ticks (8 ms
at 250 Hz) can count as immediate.

**Cost.** One round trip between proxy and node to load unchanged content. The concurrent copies of a cluster client take one more version. After a late accept,
a half-closed client's change gets `UNKNOWN` if another has changed that library up to two ticks before the connect.

**Tests.** `PipelineThatStartsWithTheLaterContentDoesNotUndoIt`, `RollbackToAVersionThatItsNodeStoresLateIsNotUndone`, and
`test_change_that_waits_in_the_backlog_of_a_paused_proxy_does_not_undo_a_later_one`.
