# A proxy delivered a target's messages while those of the source waited for a gap

**Found by** simulator seed 400003353 at 90abfe1: a subscriber stayed connected across a gap.

**Cause.** The source's batches waited up to 5 s for a paused member, the only one whose feed covered an entry. Meanwhile a slot migrated, and the wait of
the target's messages ended after 2 s. The subscriber was closed only when the overtaken messages were released.
The scripted test showed a second fault: once the member answered, the shorter timeout for answering members applied before its batches were read.

**Fix.** A dependency does not time out while the proxy holds uncovered batches of its source. A member whose queued batches continue the covered
entries keeps the longer timeout.

**Cost.** In that case the target's messages wait up to 10 s instead of 2 s.

**Test.** `ProxyAwaitsSourceMessagesThatWaitForAGap`.
