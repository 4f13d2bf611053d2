# A cut-off replica froze a proxy's map

**Found by** an independent tester (a model). `SCAN` failed for as long as the cut lasted.

**Cause.** The proxy kept any source of the map that answered pings, and the rounds of `SCAN` cause no redirect.

**Fix.** It replaces a source that its shard reports as down, or when an operation has repeated rounds for 100 ms. A
migration's source also pushes the new owner. Cost: a whole map for each replacement.

**Test.** `ScanReplacesAnIsolatedSourceOfTheMap` in `tests/unit/proxy/cluster_operation_test.cpp`.
