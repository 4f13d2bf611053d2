# A resumed import published slots that it had finished

**Found by** an independent tester, by review. Source A finished some slots, and a `--restart` of source B was killed before its first commit.
`--resume` of A then imported every slot and exited with status 0. It revived deleted keys, and with `--replace` it overwrote newer writes. A running
`--restart --merge` had the same effect on a resumption under another path. A merging run also kept its claims after it had been resumed under another
path, and could publish again.

**Cause.** `--resume` took any claim for its own unfinished work, although that claim had displaced or hidden a finished run.

**Fix.** Without `--restart`, a run imports into one of the `imported_slots` only under the claim of a run that it continues. That is a run of the same address or path,
or one whose finished slots it skips, which it then verifies by content or offsets. It takes over the claims of both kinds. Keeping every finished run in the record was
rejected: it would skip the slots of a rehearsal when a restart is resumed under the rehearsal's address.

**Cost.** A `--restart` that has finished no slot must be repeated with `--restart` if its source's address changes.

**Tests.** `test_interrupted_restart_of_another_source_does_not_reopen_finished_slots`, `test_resumption_under_another_path_supersedes_a_merging_run`.
