# An import of format version 2 was applied again

**Found by** an independent tester (a model). A repeated import overwrote writes or revived keys, with exit status 0: with `--to-shard`,
after its slots had moved from an upgraded shard to one of 0.2.0, and with the advised `--slots` after a shard's removal.

**Cause.** Such a commit has only a job record, with one digest of its source and options. The CLI took another digest, or a missing
record, as proof that the slot was unfinished. A handoff checked stored origins, but not derived ones.

**Fix.** The slots of any such commit that is not certainly of this import are uncertain. If the job history is incomplete, one recognized
commit makes all unfinished slots uncertain, and `--replace` treats every slot with keys as imported. Derived origins also refuse a
handoff to format version 2.

**Cost.** Those runs need `--restart`. That includes `--replace` of slots with keys in any cluster that has removed a shard.

**Tests.** From `test_import_of_format_version_2_is_not_repeated_with_a_destination` on, in `tests/faults/test_import_upgrade.py`.

**Open then,** and [fixed since](unlisted-old-import-repeated.md). If every job of the run was evicted, or was on a removed shard that its slots had left before the upgrade, a run without `--replace`
revives deleted keys. The target then equals one that never had the import. The only remaining rule, `--restart` for every import into a
cluster that has removed a shard, would keep those imports from resuming. The `keep` variants of
`test_import_is_not_repeated_if_all_jobs_of_format_version_2_are_lost` were expected to fail.
