# One prepared slot stopped a whole recovered shard

**Found by** an independent tester (a model). A sole survivor refused all reads until it had a second node. After a lossless recovery during a
manual migration, the shard was down for 30 s and refused `SETSLOT STABLE`.

**Cause.** A target with a prepared slot did not answer [the survey](handoff-survey-gaps.md), because a lost decision can still activate
it. Only the source can end that job.

**Fix.** The answer lists those slots. Once all shards have answered, the primary logs the list, and every member treats only these slots as
disputed. The primary keeps asking their targets.

**Cost.** One field and one control record in format 3. Keyspace-wide commands, backups and handoffs still wait for those slots.

**Tests.** `PreparedSlotSurveyTest`.
