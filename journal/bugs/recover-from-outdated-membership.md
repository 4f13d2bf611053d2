# `shard recover` discarded a running member that its log did not list

**Found by** an independent tester (a model). On a node that had missed a replacement, the command discarded the new member, which
ran and had every write. None of 100 acknowledged writes remained.

**Cause.** The node skipped each running ID that its own membership lacked, and nothing refused a replaced node.

**Fix.** The command merges the maps of all nodes, and it and the node refuse a replaced node. The node probes the members of the map
too, and waits for every ID that the command names. It begins the recovery epoch only then, so a command that times out while it waits
no longer leaves its node in a later epoch.

**Tests.** `test_recover_refuses_a_replaced_node`, `test_recover_waits_for_a_running_member_that_the_log_does_not_list`.
