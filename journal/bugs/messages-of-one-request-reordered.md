# The messages of one cross-shard request arrive out of order (open)

**Found by** a tester (a model), without a fault. A script's `SPUBLISH` of 1, 2 and 3 on three shards arrived as 321 or 213, and a
transaction's as 132. Messages of one shard keep their order.

**Cause.** Each shard logs its messages of the request in one entry, and a consumer delivers whole entries.

**Why predecessors cannot fix it.** For messages on the shards A, B and A, neither order of the two entries is right, and a predecessor in both
directions is a cycle. Even A, B, C needs the position of B's outcome in C's, but the decider writes both before either has a position.

**Designs that are left.** Neither is built, and nothing shows that they are impossible.

- Each message has its transaction's ID and its index in the request, and the consumer merges parts of entries. Two transactions whose
  outcomes two participants log in opposite orders then wait for each other, so the consumer must also reorder a shard's messages, against
  the promise of log order, or participants must agree on an order.
- The decider logs copies of all messages, and proxies skip the participants'. A node that reads a participant's channel and `PUBLISH` still
  needs the merge, a transaction's vote must carry its messages, and a proxy of 0.4.0 would deliver both copies.

**Tests.** The expected failures of `MessageOrderWithinRequestTest`.
