# Commands used another cluster at a primary's address

**Found by** an independent tester (a model), as a lead. If another cluster's node had the address of a dead primary, `backup` and `import` took it for that primary. The backup succeeded with only the other cluster's data.

**Cause.** Only `fetch_primary_state` compared the shard ID.

**Fix.** The three paths to a shard's primary (`ClusterClient`, `TargetCluster` and `ShardCopy`) compare it first, on the connection that they then use.

**Cost.** One `NODESTATE` before each administrative request to a primary, and for each connection of an import.

**Test.** `test_no_command_uses_another_cluster_at_the_address_of_a_primary`.
