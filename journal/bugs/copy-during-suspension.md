# The original of a copy counts as an old disk after a suspension

**Open.** No fix keeps the promised recovery after a reboot.

**Found by** a review of the design (by a model). `SuspensionTest.OldDiskLosesNoWriteBesideTheOriginalOfACopy` reproduces it, as an expected failure.

**Symptom.** C is down and suspended. B is cut off but runs, and a copy of its directory starts at its address. The primary A vouches for the copy, and
the two acknowledge writes. The address then returns to the original, C returns, and A reboots with an old or empty disk. All three recover without
those writes.

**Cause.** Without a suspension, the copy stores its address epoch on A and C, so C tells A to ignore the original. With one, only A stores it.

**Attempt.** The witness stores the epoch too, before the copy votes, and a rebooted member asks it. `models/suspended_copy.pml` checks that design:

| Design | Witness | Acknowledged writes | A recovers once B and C have answered |
|---|---|---|---|
| No suspension | None | Kept | Yes |
| Present | Any | Lost | Yes |
| The witness stores the epoch | Runs | Kept | Yes |
| The same, and A waits for it | Lost | Kept | Never |
| The same, and A skips a lost witness | Lost | Lost | Yes |

**Proof.** Take two histories that start with the same suspension. In the first, A and the witness lose power, and A and C return. In the second, the
copy acknowledges writes with A, the witness loses power, the copy stops, and A returns with its earlier disk, as does C. In both, B has heard nothing since
the suspension, for equally long. So A, B, C and the restarted witness have the same states. The fault model promises that the first resumes once both other members
have answered, and a rule that does so loses the writes of the second. The first is ordinary: with three zones and one of them down, a witness shares
the zone of A or B, so that zone's reboot causes it.

A witness with a disk only moves the problem to the loss of its host. Refusing to vouch for the copy would undo suspensions, because a copy looks like a reboot.

**Not built.** The last row narrows the loss to a witness that is lost or unreachable too. It needs new fields in the witness's messages, a further round
trip before a rebooted member votes, and a timeout in every recovery beside a dead witness.
