# `shard recover` judged members by their addresses

**Found by** two independent testers (models). Without `--fenced`, the command discarded a serving quorum behind a firewall that
rejects connections, and an unreachable member when another node had a dead member's address.

**Cause.** It took a refused connection for a stopped process, and any answer at a member's address for that member.

**Fix.** Only a node that reports the member's ID counts. Continuing without a quorum always needs `--fenced`, and the node repeats
that check with the memberships in the logs.

**Cost.** Scripts that recover a sole survivor or recreate a shard must add the flag.

**Tests.** `test_repair_refuses_unreachable_members_unless_they_are_fenced`, `test_recover_counts_no_other_node_at_the_address_of_a_member`.
