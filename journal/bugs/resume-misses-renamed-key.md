# `--resume` missed a renamed key

**Found by** a developer (a model) who checked the documented limits of 0.4.0. After a failed import, the source renamed a key from an
unfinished slot into a finished one. `--resume` without `--follow` warned and exited with 0, and the target had neither name.

**Cause.** The run compared the source's digest with that of the finished slots' run, but a difference was only a warning.

**Fix.** A difference fails the run before it changes anything, unless `--allow-incomplete` is given. The digest of a server also differed
for unchanged data in two cases, which would have become refusals:

- A restart or a rehash reorders the elements of a hash or set. The digest is now a sum over elements, chained only in lists and streams.
- It covers only the selected slots, so a wider `--slots` changed it. The run now also compares the digest of the earlier run's own slots, alone
  and with those of its predecessors. Any match proves that these slots are current.

Keeping the spool and resuming from it was not built. It would leave an uncompressed copy of the source on disk after each failure.

**Tests.** In `tests/integration/test_import_resumption.py`: `test_resumed_import_refuses_to_miss_a_renamed_key`,
`test_resumption_accepts_a_source_that_has_reordered_its_elements` and `test_resumption_with_more_slots_verifies_the_finished_ones`.

**Cost.** One digest covers a whole run, so these harmless cases need the flag too: a change in unfinished slots only, an expiry, a file that was
saved again, another `--slots` after an interruption, a change to or from `--scan`, a key that `SCAN` returns twice, and slots that 0.4.0 has
finished from a server. The CLI hashes each element instead of each command, which was not measured.

## With only the unfinished slots

**Found by** a tester (a model) who followed the advice of a refused `--resume`, which selected only the unfinished slots. No slot was then skipped, so
nothing was compared, and the renamed key was missing with status 0. `--follow` had the same gap after an `unfence`.

**Fix.** If the selected slots have claims, `--resume` adds the finished slots of their run to its selection, and verifies them like any others. From a
server it also reads that run's omitted unfinished slots, so the digest is reproducible, and another `--slots` after an interruption no longer needs the flag.
A resumed run that is killed has displaced the first run's claims. So its own claims carry the digest of the run that it continues, in a field that was zero.

**Rejected.** Comparing all finished slots of the same source would refuse separate imports of slot ranges from a server that takes writes. Refusing every narrower
`--slots` would refuse an unchanged source, of which one slot exceeds the budget.

**Cost.** Such a run needs the records of all shards of the target, and reads the interrupted run's whole selection. `--allow-incomplete` avoids both, and warns.

**Tests.** `test_import_of_the_unfinished_slots_refuses_to_miss_a_renamed_key`, whose four cases exited with 0 before. `test_unchanged_source_is_resumed_in_parts` and
`test_resumption_ignores_a_separate_import_of_other_slots` cover the ordinary cases.
