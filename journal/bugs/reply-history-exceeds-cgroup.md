# The replies that are kept for proxies exceeded a cgroup's limit

**Found by** an independent tester (a model), under an enforced cgroup of 256 MiB for four nodes. 0.4.0 passed.

**Symptom.** Workers pushed and popped jobs of 16 KB through a proxy. After about 1,300 jobs the kernel killed the servers of all three
hosts, and again after each restart, because the log's replay refills the history.

**Cause.** The 32 MiB for large replies, new in this release, and the older 8 MiB were constants outside `fit_defaults_to_memory`.

**Fix.** Both are part of the buffers' 30% of a node's share.

**Cost.** Below a share of 3.5 GiB a member recovers fewer lost replies, and none of over about 0.5% of the share. Those writes get
`UNKNOWN`. The other buffers' defaults are 4% lower there.

**Tests.** `ReplyHistoryTest.KeepsNoMoreThanItsCapacityAfterAClear`, `LostReplyTest.NodeKeepsNoReplyBeyondItsHistoryLimit` and `MemoryDefaultsTest.LimitsSumToLessThanTheAvailableMemory`.
