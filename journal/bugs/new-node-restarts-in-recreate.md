# The restart of a new node deadlocked `shard recreate`

**Found by** an independent tester (a model). The node came back empty and waited for confirmed members, which waited for its answer.

**Cause.** Founders asked all other members whether a forced recovery had discarded them.

**Fix.** A process that has run since the founding skips that step, because no recovery discards a running member.

**Test.** `test_recreate_survives_the_restart_of_a_new_node`.
