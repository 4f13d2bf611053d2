# Concurrent `KEYS` exceeded a proxy's output memory

**Found by** an independent tester (a model). 150 clients took it to five times the limit.

**Cause.** The shards' replies were charged to nobody, and each operation had half of the limit.

**Fix.** They are charged to the connection. `KEYS` and a `SCAN` with a large `COUNT` collect for one client at a time, and
start only without output pressure. That wait is the cost.

**Test.** `ConcurrentListingsCollectOneAtATime` in `tests/unit/proxy/memory_limit_test.cpp`.
