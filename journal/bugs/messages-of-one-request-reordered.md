# The messages of one cross-shard request arrive out of order (open)

**Found by** a tester (a model), without a fault. A script's `SPUBLISH` of 1, 2 and 3 on three shards arrived as 321 or 213, and a
transaction's as 132. Messages of one shard keep their order.

**Cause.** Each shard logs its messages of the request in one entry, and a consumer delivers whole entries.

**Why predecessors cannot fix it.** For messages on the shards A, B and A, neither order of the two entries is right, and a predecessor in both
directions is a cycle. Even A, B, C needs the position of B's outcome in C's, but the decider writes both before either has a position.

**Why no consumer can fix it alone.** One script, decided by A, publishes b1 on B and then a1 on A. A concurrent one, decided by B, publishes
a2 and then b2, to other channels. A logs a1 and then the outcome a2, and B logs b2 and then b1. Log order and request order together demand
a1 < a2 < b2 < b1 < a1. So a fix must serialize such requests, or weaken the promise of log order.

**Designs that are left.** Neither is built, and nothing shows that they are impossible.

- Each message has its transaction's ID and its index in the request, and the consumer merges parts of entries. Against the cycle above, each such
  request would lock all messages of its shards until its outcome.
- The decider logs copies of all messages, and proxies skip the participants'. A node that reads a participant's channel and `PUBLISH` still
  needs the merge, a transaction's vote must carry its messages, and a proxy of 0.4.0 would deliver both copies.

**Tests.** The expected failures of `MessageOrderWithinRequestTest`.
