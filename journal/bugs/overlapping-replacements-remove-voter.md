# Overlapping replacements left a shard with two voters

**Found by** an independent tester (a model), in 3 of 28 runs of two concurrent `replace-node` commands for one shard.

**Cause.** The second command removes the first one's learner. Its map still showed a learner that had become a voter.

**Fix.** `CLUSTER REMOVEMEMBER` takes `min-voters`, which the primary checks against its latest membership. `replace-node` passes 3 with every removal, and
continues once its map is current. A primary of 0.2.0 lacks the argument, so the command checks its `NODESTATE`, which leaves a window of one round trip.

An independent tester (a model) then found that a format 1 shard of two voters could never remove the old one. For that removal the minimum is now
the number of voters [at planning time](shared-new-node-removes-two-voters.md), and at most 3 (`test_replace_node_finishes_in_a_version_1_shard_of_two_voters`).

**Test.** `test_replace_node_with_an_outdated_map_removes_no_promoted_learner`.
