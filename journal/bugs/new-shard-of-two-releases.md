# A new shard of two releases never started

**Found by** an independent tester (a model). During an upgrade, `add-shard` took empty nodes of 0.4.0 and 0.5.0. The old member never
joined, or the shard never got a primary.

**Cause.** Each member writes the shard's first entry itself, with its own format version. The command refused only nodes of 0.3.0.

**Fix.** `add-shard` and `create` refuse new nodes whose format versions differ, before they change anything.

**Cost.** The operator upgrades the remaining empty nodes first.

**Test.** `test_add_shard_refuses_nodes_of_two_releases`.
