# A voter's reboot during a second-zone copy needed an operator

**Found by** an independent tester (a model). It is fixed for one reboot, unless the dead member was the primary.

**Symptom.** A repair has left a shard in the zones (a, a, b), and the member in b dies. While its [replacement](repaired-shard-cannot-replace-third-member.md)
receives the data, a member in a loses power and returns. It waited for the dead member until `shard recover`, which loses nothing.

**Cause.** A rebooted node could skip a dead voter only after that voter's suspension had committed, and nothing commits without a second zone.

**Fix.** The suspension is in both running logs. If the rebooted node's own disk and the other required voter have it, and both logs end with an entry
of their present term, then a majority has stored it in its leader's term. No later leader can lack it, so the restart rule ignores the earlier membership. The
witness must still name the survivor, and no write is acknowledged any earlier. An old or empty disk without the entry waits as before.

`INFERS_COMMIT` in `models/restart.pml` has no error in 7.3 million states, and finds two leaders in a term if the other voter's log alone suffices. In the
tester's script, writes resumed 7 s after the power loss, at the end of the copy, and none of 630 acknowledged ones was missing.

**Cost.** None at run time.

**Still open.** The attempt does not cover a dead primary. Its successor never commits an entry of its term, so it may not change the membership, and no log has
a suspension. The two running members then cannot exclude that the rebooted one has committed with the dead one. Left to try: let that leader append a
suspension once a quorum has stored its first entry. That changes when a membership may change, so it needs a model with more terms.

Another independent tester (a model) rebooted both running voters, 4 s apart. The second waited for the dead member, in three of three runs. The probable cause is that the witness
has named the first reboot's survivor, and a renewal of the suspension needs a commit. No fix was attempted.

**Tests.** `PendingSuspensionTest`, and `LostSecondZoneTest.CopyContinuesAfterAPowerLossOfTheFollower` and `OfTheLeader`. With a dead primary, those two
are expected failures, and so is `CopyContinuesAfterPowerLossesOfBothVotersInTurn` in both cases.
