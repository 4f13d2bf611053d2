# A repaired shard could not replace its only member in the second zone

**Found by** an independent tester (a model), after [the two-zone rule](one-zone-acknowledges-after-repair.md). A shard in zones (a, a, b) lost
its member in b. `replace-node` timed out, and no automatic repair started, so only `cluster recover` helped, which lets one zone acknowledge
writes. An agent could also stop that member, to move it to another server.

**Cause.** A replacement began with a commit, and a commit needed the dead member. The agent's check did not know the rule.

**Fix.** The learner of a replacement counts as the second zone. A leader that waits for that zone accepts a replacement
(`CLUSTER STAGEMEMBER`, or a repair), and replicates to the new node before it appends the change. Once that node has the log, the term's
first entry commits, and the replacement continues as usual. Moves and restarts now share one check.

| Option | Verdict |
|---|---|
| Commit membership entries without the second zone | That commits the clients' earlier writes too, and releases their replies |
| Append the learner's addition uncommitted | The log may already have an uncommitted membership, such as the dead member's suspension. A dead learner could not be superseded |
| Hold the request in the leader's memory | Chosen. The consensus rules stay as they are, since the learner is in no quorum |

**What cannot be restored.** Such a shard still stops until the member returns or is replaced. While it is down, every running member is in zone
a, so any write that the shard acknowledges is lost with that zone. No rule gives both the 2 s of a host's loss and two zones for each write
with these three nodes. It would take a fourth member, in zone b, before the fault. The repair is no worse than none: without it, the shard
(a, b) would stop for either host.

**Cost.** If the leader fails during the copy, `replace-node` repeats its request, and an automatic repair
[finds its spare again](staged-learner-stranded.md). This repair ignores `repair-max-down-percent`, because the shard is already stopped.

**Tests.** `LostSecondZoneTest`, `ZoneRepairTest.OnlyMemberOfTheSecondZoneGetsNoMove` and
`test_replace_node_restarts_a_repaired_shard_that_has_lost_its_other_zone`.
