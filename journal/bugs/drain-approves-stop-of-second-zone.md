# `drain` approved a stop that halted a repaired shard

**Found by** an independent tester (a model). After a repair into zones (a, a, b), `cluster drain` said that b's host could be stopped. The
shard then answered `CLUSTERDOWN` until the host returned. `cluster restart` used the same check.

**Cause.** The check counted healthy voters, and did not know [the two-zone rule](one-zone-acknowledges-after-repair.md).

**Fix.** `CLUSTER PROCESSSTATE` reports `requires_two_zones`, and both subcommands and `CLUSTER RESTART` then refuse a member without which all
voters share one zone. The cluster map alone cannot decide this, because a shard that was created in two zones has no such rule.

**Cost.** That host cannot be drained or restarted until its shards have a member in a third zone. Nor does an agent
[move that member](repaired-shard-cannot-replace-third-member.md).

**Test.** `test_maintenance_refuses_to_stop_the_only_member_of_a_second_zone`.
