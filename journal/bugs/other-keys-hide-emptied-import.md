# Other keys hid the emptied slots of a rehearsal

**Found by** an independent tester (a model). After a rehearsal of source A, the deletion of its keys and an import of B, the import of A
exited 0 without a quarter of its keys. Keys of clients had the same effect, also after `FLUSHALL` of an import of format version 2. The advice to
add `--slots` gave a usage error if the command already had that flag.

**Cause.** The CLI skipped a run's slots if most of them had any keys.

**Fix.** Both rules on key counts are gone. The CLI keeps the first names of each slot of the source, and skips a run's slots only if the target has
one of them in every slot that the run populated. With `--replace`, a later import into those slots also prevents that.

**Rejected.** Requiring every key: one released hold would keep an import from resuming.

**Cost.** A resumed run reads all selected source shards, refuses only after that, and sends one `EXISTS` for each finished slot. One slot in which
clients have deleted all sampled keys makes it ask for `--restart` or `--slots`. The names take about 24 MiB.

**Tests.** From `test_other_keys_do_not_hide_an_emptied_rehearsal` on, and `test_client_keys_do_not_hide_a_flushed_import_of_format_version_2`.
