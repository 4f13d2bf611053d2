# A proxy's `FLUSHALL` answered `UNKNOWN` beside migrations

**Found by** a rerun of an earlier tester's script, as a regression of [the fences](proxy-flush-splits-transactions.md). **Partly fixed.**

**Symptom.** Eight slots migrated back and forth continually, among them the first of a shard. Without a fault or a transaction, 7 of 2,400 flushes
answered `UNKNOWN` within about 0.1 s. All keys were deleted.

**Cause.** The request that removes a shard's fence is routed by that shard's first slot. If the slot moved meanwhile, the other shard got two
requests and this one none, so the proxy lacked its version.

**Fix.** The proxy keeps one reply of each shard, and asks the remaining owners in further rounds. A later version proves as much as an earlier one.

**Cost.** One more round trip in that case.

**Open.** 4 of 7,200 flushes on real processes still answered `UNKNOWN`, at a load average of about 60. That cause is unknown, and 300 simulated
flushes did not show it. Delaying the further rounds, without a limit on their number, changed nothing: 6 of 9,000. All of these came in the
first 110 flushes of a run, which suggests a primary that moves after the creation of the cluster, and so loses its fence.

**Test.** `FlushSucceedsWheneverTheFirstSlotOfAShardMoves`. Three of its flushes fail without the fix. Sweeps with a single migration missed the bug.
