# No command ended the wait for a prepared slot

**Found by** an independent tester (a model). A target stopped after it had reported [a prepared slot](prepared-slot-blocks-survey.md). That slot
and keyspace-wide commands failed despite `--skip-other-shards`, and `unavailable_reason` was empty.

**Cause.** The waiver and the reason, which the CLI reads, covered only the wait of the whole shard.

**Fix.** The wait has its own reason, and the waiver applies to it.

**Cost.** `/readyz` and `cluster check` fail during that wait, although the other slots are served. `shard recover` waits 5 s for it and warns.

**Test.** `test_recover_can_skip_a_lost_target_that_has_prepared_a_slot`.
