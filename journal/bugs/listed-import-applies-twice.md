# A listed import applied twice after a migration

**Found by** two independent testers (models). A repeated import reset a counter on the slot's new owner: once after `IMPORT FORGET`,
and once because 0.1.1 had committed the import.

**Cause.** The job history stays on its shard, and only the hashes of the IDs follow the slots. `FORGET` deleted those of listed jobs
too, and 0.1.1 stored none.

**Fix.** Every listed commit has a hash: `FORGET` stores them again, and so does each new primary before it advances a transfer.

**Tests.** `ImportRetryTest.ListedIdFollowsItsSlotsAfterForget` and
`ImportRetryTest.NewPrimaryRestoresTheFingerprintsThatAnEarlierReleaseHasForgotten`.
