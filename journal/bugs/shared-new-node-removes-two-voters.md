# Two replacements with one new node removed two voters

**Found by** an independent tester (a model). Concurrent `replace-node` commands with the same `--new` left a format 1 shard with two voters.

**Cause.** The minimum number of voters came from the current map, so the first removal lowered it for the second.

**Fix.** The minimum is fixed at planning time. The second command fails at its timeout.

**Test.** `test_replacements_with_the_same_new_node_keep_three_voters_in_version_1`.
