# A partition between two shards left a backlog that did not drain

**Found by** a tester (a model). All links between a decider and a participant were cut for about 30 s, while a proxy reached both and
pipelined `MSET`. 40 s after the links had returned, the keys were still locked.

**Cause.** Each transaction committed and stayed prepared, up to 64 MiB of them. Every status listed all, and the decider searched its outbox
for each: quadratic work, 60 times a second. Each decision also searches the outbox, and a shared lock is a vector of its holders.

**Fix.** A participant takes no prepare of a decider that has 1,024 while the oldest is overdue, so the backlog is at most that or
the load of one timeout. A status lists at most 4,096, and the decider checks them in one pass.

**Rejected.** An index of the outbox by ID would cost every transaction on every member, and leave the other searches.

**Test.** `UnreachableDeciderGetsABoundedNumberOfPrepares`.
