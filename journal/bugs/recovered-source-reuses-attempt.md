# A recovered source reused the attempt number of a migration

**Found by** a developer (a model), who reproduced a lead in the transfer harness. It was not run on real processes.
The migration succeeded, but 704 or all of 2,000 keys had lost a write made after the recovery.

**Cause.** The survivor lacked a restart of the copy, so its own restart got the same number, and the target kept the data of the lost attempt.

- With a partly staged first chunk, a new primary of the target continued the new chunk at the old offset. The digest covered only the new one.
- After a late acceptance of the lost attempt, a prepared target took the new chunks for duplicates, and the source handed off.

A failover reuses no number, because an offer leaves only after its attempt has committed.

**Fix.** The high bits of an attempt number are the source's recovery epoch, as in a term. The limit of 16 starts applies to each epoch.

**Cost.** The encodings are unchanged. A primary of 0.2.0 that inherits such a job does not limit its starts.

**Tests.** `SourceRecoveryTest.TargetDiscardsAPartialChunkOfALostAttempt` and `LateProgressOfALostAttemptHandsOffNoStaleCopy`.
