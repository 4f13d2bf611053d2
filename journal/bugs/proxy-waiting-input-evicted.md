# Large requests that waited for one shard stopped those for others

**Found by** an independent tester (a model). 140 clients had each sent 1 MB for an unreachable shard. A 200 KB write for another shard
waited 1.5 s, until the proxy closed some of them.

**Cause.** A proxy keeps a complete request in the input until its reply. Under input pressure, such a client looked like one that was
still sending. It became the only reader, and was then closed as stalled.

**Fix.** A client with unanswered requests counts as a node's client with a backlog does. No cost: the limit itself still evicts.

**Test.** `RequestsThatWaitForAShardAreNotEvictedAndDelayNoOther` in `tests/unit/proxy/memory_limit_test.cpp`.
