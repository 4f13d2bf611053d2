# An import with NOCONFLICT committed despite a conflict

**Found by** an independent tester (a model).

**Symptoms.** One slot of an open job migrated to the importing shard, so `COMMIT` pulled only the others. A client created a staged key in that
slot during the pull. The job committed with `conflict_count=1`, and dropped its value.

**Cause.** The job checks its conflicts when the pull is sealed, after which it cannot roll back. Only the pulled slots were frozen from then on.

**Fix.** Before the seal, the shard drains the locks of the job's owned slots. While the pull is prepared, writes to those slots wait. The set follows from the
job records, so a new primary has it too. Rolling back at the activation would have been simpler, but would have moved the slots of a failed job.

**Cost.** Those writes wait for one handoff, and get `CLUSTERDOWN` while its source has no primary, like the writes to the pulled slots.

**Tests.** `ImportPublicationTest`.
