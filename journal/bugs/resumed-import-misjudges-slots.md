# A resumed import misjudged its finished slots

**Found by** an independent tester (a model), who tried to break [the fix for expiry](expiry-blocks-import-resumption.md). Each run exited with 0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Half of the keys were missing after an emptied rehearsal | The source had renewed its TTLs, and renewed keys proved nothing | A quarter of the run's slots being empty before its last deadline, if it had one, makes them uncertain | `test_renewed_deadlines_hide_no_emptied_slots` |
| A run without `--restart` revived keys | A run with `--slots` took its sequence only from those slots, so it seemed older than a `--restart` that named them | The sequence exceeds those of all slots | `test_slots_that_were_imported_after_a_restart_stay_finished` |
| A run overwrote a later one | It waited for a source shard before it read the target's history | It reads that before any contact with the source | `test_run_that_waits_for_a_source_shard_revives_nothing` |

A `--restart` that stops before its first commit has stored nothing, so no later run can know of it. The manual now says so.

**Cost.** If a quarter of the finished slots had only holds, and those have expired before the run's last deadline, resuming needs `--slots` or `--restart`.

**Open then,** and [fixed since](emptied-slots-were-guessed.md). Fewer emptied slots count as the clients' deletions if the source has changed (the first test's second case, expected to fail). It also
counts as changed if `--slots` selects other source shards, or `--scan` reads other deadlines. Refusing at one slot was tried, and blocked
ordinary resumption from a source with holds. Left to try: one digest for each source shard, which would cover the unchanged source.
Renewed deadlines also still hide deletions in slots to which clients have written other keys.
