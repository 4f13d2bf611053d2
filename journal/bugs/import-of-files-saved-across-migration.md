# Files that were saved across a migration imported without its keys

**Found by** an independent tester (a model), from a limit in the manual. A slot moved between the `SAVE` of its receiver and that of its
former owner. The import of both files had 0 of its 100 keys, and exited 0.

**Cause.** The files hold no slot ownership. They equal those of a cluster in which the keys never existed.

**Fix.** Several sources that may be cluster nodes are refused, unless the operator confirms with `--stable-slots` that nothing was moving.
`--allow-incomplete` alone would have made every such import waive the checks that do detect damage. Two kinds of evidence were rejected.
That every slot has keys does not exclude a half-moved one. `nodes.conf` proves something only by its modification time, which a copy loses.

**Cost.** Scripts that import such files need the flag.

**Test.** `test_files_of_several_nodes_need_the_confirmation_that_no_slot_moved` in `tests/integration/test_import_files.py`. Three
successful imports of `test_partial_copy_of_a_migrating_slot_is_never_published` now pass the flag.
