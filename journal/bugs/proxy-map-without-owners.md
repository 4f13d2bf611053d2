# A restarted proxy omitted shards from `DBSIZE`, `KEYS`, `RANDOMKEY` and `FLUSHALL`

**Found by** an independent tester (a model). Every slot had migrated, and all nodes and the proxy restarted. `FLUSHALL` answered `OK`, and
all 1,000 keys stayed.

**Cause.** Until its membership is confirmed, a node withholds the migrated slots from its map. These commands covered only the slots
that had an owner in the proxy's copy.

**Fix.** A slot without an owner means that the map is incomplete. A request for it, and a command that covers the cluster, waits as it
does for the first map, and makes the proxy ask another shard.

**Cost.** `SCAN` and `SCRIPT FLUSH` wait too. Once the proxy is older than the retry timeout, all of them get `CLUSTERDOWN` at once.

**Test.** `WaitsUntilTheMapHasAnOwnerForEverySlot` in `tests/unit/proxy/cluster_operation_test.cpp`.
