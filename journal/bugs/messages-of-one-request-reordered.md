# The messages of one cross-shard request arrive out of order (open)

**Found by** a tester (a model), without a fault. A script's `SPUBLISH` of 1, 2 and 3 on three shards arrived as 321 or 213, and a
transaction's as 132. Messages of one shard keep their order.

**Cause.** Each shard logs its messages of the request in one entry, and a consumer delivers whole entries.

**Fixed part.** The outcome of each participant with a shard message now names the decision's position, as only a script's did. A transaction's first
channel selects its decider, so its messages on two shards keep their order unless it returns to the first. That costs about 20 bytes in such an outcome.

**Why predecessors cannot fix the rest.** For messages on the shards A, B and A, neither order of the two entries is right, and a predecessor in both
directions is a cycle. Even A, B, C needs the position of B's outcome in C's, but the decider writes both before either has a position.

**Why no consumer can fix it.** One script, decided by A, publishes b1 on B and then a1 on A. A concurrent one, decided by B, publishes
a2 and then b2, to other channels. A logs a1 and then the outcome a2, and B logs b2 and then b1. Log order and request order together demand
a1 < a2 < b2 < b1 < a1. `ConcurrentScriptsAreLoggedInACycle` finds such logs without a fault, in 3 of its first 20 rounds. So whatever a consumer
knows, it must then break one of the two orders, or close the subscriber.

Serializing these requests among themselves is not enough. One of them, with b < a, and one ordinary connection suffice: that publishes m1 on A behind the
decision, and m2 on B before the outcome, so b < a < m1 < m2 < b. Placing b at the prepare instead fails for a < b in the same way. So a fix must delay
the logging of some messages.

| Design, none of which is built | Obstacle |
|---|---|
| The consumer merges numbered segments | It closes subscribers in each cycle, so regularly under load, and a feed waits for another shard's outcome |
| The decider logs copies, and consumers deliver those | Subscribers then disagree on the order of the participant's messages, which costs a promise |
| The prepare locks all ordered messages of its shard, and consumers merge | A dead decider stops the messages of healthy shards, and each such request stops them for two commits |
| Each outcome relays the remaining segments to the next shard, with its own position | It has no cycle, and consumers stay unchanged. But the reply, the barriers and the handoffs must await the last segment, so a prepare must outlive its outcome. That needs new replicated state in the commit protocol |

The last design keeps every promise, at one commit for each change of shard. So the bug is open, and not impossible to fix.

**Tests.** `MessageOrderTest.TransactionKeepsTheOrderOfItsMessagesOnTwoShards`, and the expected failures of `MessageOrderWithinRequestTest`.
