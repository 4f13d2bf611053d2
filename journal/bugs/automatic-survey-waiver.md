# A restarted new member waived the handoff survey

**Found by** an independent tester (a model). A member of a recovered shard restarted before it had its copy, and later became the primary.
It served slots that had moved, and five acknowledged writes were lost.

**Cause.** A process that started in a shard below format 3 waived [the survey](handoff-survey-gaps.md) of that recovery epoch, so that an
upgrade would not stop a shard that 0.2.0 had recovered. A node without a committed membership reports the default, format 1.

**Fix.** Only `RECOVER SKIPSHARDS` writes a waiver. The automatic rule had been wrong twice. Requiring a committed membership would not
suffice: a shard that is recovered during an upgrade has a real format 2 and may have lost a handoff.

**Cost.** A shard that an earlier release recovered refuses requests from its change to format 3 until its survey is complete. An upgraded
primary starts the survey before that change. While another shard is unreachable, the wait lasts until `shard recover --skip-other-shards`,
and `unavailable_reason` says so.

**Tests.** `test_member_that_restarts_before_its_copy_waives_no_survey`. `test_upgrade_surveys_a_shard_that_was_recovered_earlier` replaces the
test of the automatic waiver: it expects no operator while the other shard runs, and the reported wait while it is down.
