# Overlapping runs of an import both published a slot

**Found by** an independent tester (a model). The second publication undid the writes that had followed the first.

**Cause.** A run took a higher origin sequence than any that it saw, also without `--restart`. A run that began after another's first
commit thus outranked all of that one's later commits. Review found three more forms. The origin's name was the lowest digest of the
source's node IDs, so it could change with a new node. A commit that pulled slots checked only its own shard's origins. A cluster
with a shard of format version 2 had no check.

**Fix.** Only `--restart` raises the sequence. The name lists all digests as aliases, so the shard refuses a commit by the rule by which
the CLI recognizes a run. A pull request carries the origin, and the slots' owner checks it. Without origins, the CLI reads all job
lists while its job is open, so at least one of two runs sees the other.

**Cost.** A field of `PullRequest` in format version 3. During an upgrade, each commit needs every primary to answer.
A run that differs only in `--to-shard` was a new import, and now needs
`--restart`. `test_restore_recreates_slot_groups` has such a run, and passes that flag.

**Limit.** If the upgrade ends between the starts of two overlapping runs, the later one did not see the earlier one's further commits.
That is fixed since (`test_runs_before_and_after_the_upgrade_publish_once`).

**Tests.** `test_later_run_does_not_publish_what_an_overlapping_one_has_finished` and the next three of
`tests/integration/test_import_finished_slots.py`, `test_overlapping_runs_publish_once_in_format_version_2`, and `ImportOriginsTest`.
