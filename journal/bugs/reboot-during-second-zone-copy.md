# A voter's reboot during a second-zone copy needs an operator

**Open.** Found by an independent tester (a model).

**Symptom.** A repair has left a shard in the zones (a, a, b), and the member in b dies. While its [replacement](repaired-shard-cannot-replace-third-member.md)
receives the data, a member in a loses power and returns. It waits for the dead member until `shard recover`, which loses nothing.

**Cause.** A rebooted node may skip a dead voter only after that voter's suspension has committed, and nothing commits without a second zone.

**Test.** `LostSecondZoneTest.CopyContinuesAfterAPowerLossOfAVoter` is an expected failure.
