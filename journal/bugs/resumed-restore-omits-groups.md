# A resumed restore omitted slot groups

**Found by** an independent tester (a model). A restore into reserved slots was interrupted. The repetition refused, and advised `--slots` with the unfinished ones. That run succeeded without a group of the finished slots.

**Cause.** Such groups are added after the last job. The first run never got there, the second refused, and the third did not select them.

**Fix.** Every run adds the missing groups of finished slots before it can refuse. Before, only a run with no unfinished slot did.

**Test.** `test_refused_resumption_restores_the_groups_of_finished_slots`.
