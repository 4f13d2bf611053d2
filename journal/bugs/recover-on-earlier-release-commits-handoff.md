# `shard recover` on a survivor of 0.2.0 committed an abandoned handoff

**Found by** an independent tester (a model). [The refusal of an old disk](recover-on-old-disk-commits-handoff.md) named a survivor that still ran 0.2.0.
Recovering that node committed a handoff that had been rolled back, and the slot's keys were deleted.

**Cause.** Only a server of this release truncates such a handoff, and the command ignored the node's release.

**Fix.** It refuses a node of an earlier release that has migrating slots, and says to restart it with this release. That restart kept the key on real processes
of formats 1 and 2, beside members of the earlier release with an old disk, one empty disk, or two empty disks.

The first message did not mention old disks. Repeating the command at once after the restart then lost the key in 3 of 11 runs. Beside an old disk the survivor truncates only
if its map has the later term, which it gets by gossip. With a delay of 3 s, or with that disk emptied, 12 of 12 runs kept it. The message now says to empty it, and the known issue names the race.

**Cost.** Such a survivor must be upgraded first, even if its log has no handoff. The command sees only applied state, and neither `CLUSTER RECOVER` nor an earlier command has the check.
A second tester (a model) showed that a sole survivor then commits format version 3, so `replace-node` needs nodes of this release.

**Tests.** `test_recover_refuses_a_migrating_survivor_until_it_is_upgraded`. `test_survivor_with_an_outdated_map_commits_no_abandoned_handoff` is expected to fail.
