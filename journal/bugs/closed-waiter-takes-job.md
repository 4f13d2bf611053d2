# A client that had closed took a later job

**Found by** an independent tester (a model). A cross-shard pop took a job that was pushed 60 ms after the close. A busy proxy or
node did so on one shard too.

**Cause.** Between its attempts, a cross-shard pop ignored the close. A busy loop also served a waiter by a poll result that was
older than the push.

**Fix.** After a close, a pop that has waited starts no further attempt. A node or proxy polls the waiter's socket right before it runs or resends
the pop.

**Cost.** One system call for each served waiter.

**Tests.** `CrossShardPopTest.ClientThatClosesBeforeItsWaitBeginsTakesNoLaterJob` and
`BlockingTest.WaiterWhoseCloseIsNotPolledYetTakesNothing`.
