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

| Design | Obstacle |
|---|---|
| The consumer merges numbered segments | It closes subscribers in each cycle, so regularly under load, and a feed waits for another shard's outcome |
| The decider logs copies, and consumers deliver those | Subscribers then disagree on the order of the participant's messages, which costs a promise |
| The prepare locks all ordered messages of its shard, and consumers merge | A dead decider stops the messages of healthy shards, and each such request stops them for two commits |
| Each outcome relays the remaining segments to the next shard, with its own position | It has no cycle, and consumers stay unchanged. It was built, and failed as follows |

**Failed attempt: the relay** (`experiments/message-relay.patch`). The decider logs its leading messages, and passes the others on through the outboxes. All three expected failures
then have the right order. But the decider's later messages are now logged after its writes, and the simulator showed that both ways to handle this cost a promise. Each run
used a script that increments a counter on the decider, publishes on a participant, and then publishes the count.

| Variant | Result |
|---|---|
| The decider takes no lock | Another script on that counter overtakes the message. Counts arrived as 1, 3, 4, 2, 6, 7, 9, 5, without a fault. A subscriber would keep a stale count, which is worse than the bug |
| The decider locks its keys until its last segment (`SLOTKV_RELAY_LOCKS`) | The counts are in order. But 50 connections ran 98 such scripts in 500 simulated ms instead of 3,025, and a stopped participant made `INCR` on the healthy decider fail with `LOCKED` |

The second result is inherent. Let a request write a key on A, and publish b on B and then a on A. Let B stop after its vote, and another request write that key and publish a2 on A.
The order of the request needs b < a, and that of the writes a < a2. If all subscribers of B share one order, only B can place b. So either the second request or its message waits for
a shard that it does not use. The patch also lacks the waits of barriers, handoffs and the connection's next message for the last segment.

**Tests.** `MessageOrderTest.TransactionKeepsTheOrderOfItsMessagesOnTwoShards`, and the expected failures of `MessageOrderWithinRequestTest`. `InterleavedScriptTest` has the two
properties that the variants break.
