# A proxy connection read a value older than its own write

**Found by** an independent tester (a model). It took a migration that joined two slots, and a cut-off replica.

**Cause.** The new owner accepted a write for a slot that the proxy's map gave to another shard. Only refusals update the
map, so the next read went to the former owner's replica.

**Fix.** A node refuses any key, also a script's undeclared one, whose slot is not in the proxy's view of its shard, and
pushes the map. Cost: one retry.

**Test.** `ReadsItsOwnWriteAfterAMigrationHasJoinedTwoSlots` in `tests/unit/proxy/replica_read_test.cpp`.
