# Restored slot groups overfilled one shard

**Found by** an independent tester (a model). A backup of three shards, each 65% full, did not restore into an equal cluster, although `--dry-run` said that it fits.

**Cause.** The restore gathers groups while their slots are empty, and every tie went to the lowest shard ID. The dry run used the owners from before those moves.

**Fix.** `plan_group_owners` places the groups by their spooled sizes, the largest first, each on the lightest owner of its slots. The dry run uses that plan.

**Limit.** The plan ignores unequal memory limits, and moves no group that is on one shard already. The dry run reports both. It counts reserved slots where they
are imported, before their groups are gathered.

**Tests.** `test_restore_spreads_slot_groups_over_the_shards`, `test_dry_run_counts_a_restored_slot_group_on_one_shard`.
