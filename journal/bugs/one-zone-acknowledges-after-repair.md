# After a repair out of a lost zone, one zone acknowledged writes alone

**Found by** an independent tester (a model), on 0.4.0. Zone c was lost, the shard repaired into zone a, and zone b was cut off.
100 writes were acknowledged and then lost with zone a.

**Cause.** A commit needed any majority of the voters. Before the repair, the same faults would have acknowledged nothing.

**Fix.** While the repair's record exists, the repairer gives the leader the members of other zones, and a commit also needs one
of those voters. The zones come from the cluster map, because a dead member reports none. Dropping the rule when the third member
is suspended was rejected, since it only delays the loss by half a second. Committing without releasing the replies would let the
shard repair itself, but a deposed primary releases a reply as soon as its entry commits. `cluster recover` waives the rule until
the shard has running voters in two zones again.

**Cost.** Such a shard stops while its third member is down, as it would without the repair, and each commit crosses a zone.

**Tests.** `OneZoneAcknowledgesNoWriteAlone` and `test_recovery_restarts_a_repaired_shard_that_has_lost_its_other_zone`.

The cost is the expected failure `ZoneRepairTest.WritesResumeAfterTheLossOfTheMemberOutsideTheSharedZone`. Any write there would be acknowledged by one zone.
