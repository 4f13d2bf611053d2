# A feed that opens late breaks the order of messages

**Found by** an independent tester (a model), in a recorded history with a reboot and a partition of 0.4 s.

**Symptom.** One connection of a proxy publishes 1 on shard A, any message on C, and 2 on B. A subscriber whose `SUBSCRIBE` is not yet confirmed, and whose node cannot reach
C and then A for a moment, receives 2 and then 1. It repeated in 3 of 3 runs, and in none without the delay of C.

**Cause,** from the code. The order is only transitive: B's entry names C, and C's names A. The new feed of C starts at its barrier, behind that entry, so
`FeedConsumer::awaits_predecessor` counts C as delivered, and nothing waits for A.

**Open.** No fix has been tried. Both messages precede the confirmation, so dropping them would be correct.

**Test.** `LateFeedKeepsTheOrderOfOneConnection` is the expected failure.
