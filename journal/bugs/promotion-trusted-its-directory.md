# `promote` trusted its directory

**Found by** independent testers (models), on the released programs.

**Symptoms.** `No write is missing` was printed when `promote` was repeated after an abandoned switch, and after a standby with
`--durability replicated` had lost writes in a power loss. A restarted mirror published a position that the target lacked.

**Cause.** The directory said that the source had been drained and that the target had acknowledged the position. Nothing asked either again.

**Fix.** The final position records the sequence of the source's `read-only` and the source's addresses. `promote` compares that sequence before and after
it lifts the fence. If it cannot ask, as without the source's credentials, it accepts only a drain that it has itself seen end within 10 s.

Each shard of a standby stores the position's number after the mirror's writes, and refuses the next if it has lost the previous one. So a loss of
writes, and an old copy of the directory, both show on the target. Comparing run IDs instead would have refused a promotion after any harmless restart.
Redis keeps that comparison, because it has nowhere to store a position that clients do not see.

The metric changes only when a position is applied whole, and becomes zero when the target has lost writes or its fence.

**Cost.** One more commit on each changed shard for each position. A repeated planned `promote` needs the source to answer.

**Tests.** In `tests/integration/test_mirror_fence.py`: `test_abandoned_switch_is_not_finished_as_a_planned_one`,
`test_standby_that_has_lost_acknowledged_writes_is_copied_again`, `test_old_copy_of_the_directory_is_not_promoted` and
`test_restarted_mirror_reports_no_unapplied_position`.
