# The proxy reported a populated slot as empty

**Found by** an independent tester (a model). `CLUSTER COUNTKEYSINSLOT` and `GETKEYSINSLOT` did so during a migration, or
beside another shard's key.

**Cause.** The proxy relied on a redirect, but these commands have no key.

**Fix.** On a proxy's stream, the node admits their slot like that of a key. No cost.

**Test.** `OnlyItsOwnerCountsASlot` in `tests/unit/proxy/cluster_operation_test.cpp`.
