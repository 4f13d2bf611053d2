# An import of format version 2 was repeated once no job of it was listed

**Found by** an independent tester (a model), and [left open](import-of-format-2-repeated.md). The repetition revived deleted keys.

**Cause.** The target seemed to have no record of the import. But the fingerprints of its job IDs move with the slots, and are never evicted.

**Fix.** `IMPORT ORIGINS` reports the slots that have fingerprints. If the job history is incomplete, those without a certain origin are uncertain. A
run that is forced over such slots marks its origin, so that it does not account for their fingerprints.

**Cost.** After a shard's removal or 1,000 commits, `--restart` is also needed for slots that were imported and flushed, or imported by another loader.

**Tests.** `test_import_is_not_repeated_if_all_jobs_of_format_version_2_are_lost` and `test_later_import_does_not_hide_the_lost_jobs_of_format_version_2`.

**Format version 1** has no fingerprints, so a job that it has lost leaves no record. Its listed commits have a null `conflict_count`. If any shard lists one
and the history is incomplete, every slot without a certain origin is uncertain. A first import into such a cluster thus needs `--restart`, which the error names.
The test is `test_import_is_not_repeated_if_format_version_1_has_lost_its_jobs`. While expected to fail, it had failed in its setup, on a flag that 0.1.1 lacks.

**Open.** Once no such commit is listed, the CLI has no evidence that the cluster ever had that version (the test's last case, expected to fail). Dropping that
condition would refuse every first import into any cluster that has removed a shard. Left to try: a primary could store a permanent record when it finds such
a commit. That would not cover a cluster in which 0.2.0 has evicted the last one.

**Review** by a developer (a model) who did not write the change. `test_import_is_not_repeated_if_format_version_1_has_lost_its_jobs` is stricter: it keeps its case, and also
checks the exit status, the message and `--restart`. Its xfail mark accepted any exception, and now accepts only a failed assertion.
