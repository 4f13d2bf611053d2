# valkey-glide's cluster scan missed the keys of migrated slots

**Found by** an independent tester (a model). Slots moved to the node that was being scanned, behind its cursor, and 256 of 8,000 keys
were missing without an error.

**Cause.** At the end of a node's scan, the library counts all its present slots as covered unless `cluster_my_epoch` has changed. Valkey
raises that when a node gains a slot. Ours was the Raft term.

**Fix.** It also counts the epochs of the slots that the shard has gained or lost. A count of all the cluster's migrations would have
made the library repeat every node during a rebalance.

**Cost.** It scans the source of a migration again too, and so returns more duplicates.

**Test.** `test_scan_returns_keys_that_migrate_behind_its_cursor`, with the library.
