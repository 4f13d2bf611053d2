# One stalled sender could cause lasting evictions of healthy ones

**Found by** reading the code behind a probe of an independent tester (a model). In the simulator, healthy senders were closed over 2 s
after the only stall.

**Cause.** During the [search for stalled senders](stalled-senders-block-large-requests.md), one that is idle for 10 ms can be closed
at the limit. That extended the search, in which slow senders interleave and reach the limit again.

**Fix.** Only a sender that was idle for 2 s starts or extends the search.

**Cost.** Among many stalled senders the search can end early, and the next one then blocks large requests for up to 2 s.

**Test.** `EvictionOfABrieflyIdleSenderDoesNotExtendTheStallSearch`.
