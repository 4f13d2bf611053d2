# A reply that the proxy built itself had no limit

**Found by** an independent tester (a model). `COMMAND INFO` with 200,000 names took 2 GiB and 5.5 s.

**Cause.** The proxy's `ReplyWriter` had no maximum size.

**Fix.** It has a node's limit, half of `max-output-memory`, and gives the same error. No cost.

**Test.** `OwnReplyHasTheLimitOfANode` in `tests/unit/proxy/memory_limit_test.cpp`.
