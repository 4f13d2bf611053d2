# A restore of one key reverted the live libraries

**Found by** an independent tester (a model), on 0.4.0. `--match KEY --replace` reverted a library, `--slots` revived a deleted
one, and `--match` added a removed slot group.

**Cause.** Libraries and groups were imported whatever the selection.

**Fix.** With `--match` or `--slots`, no library is replaced, and none of a backup is added. A warning names each. `--match` adds
no group.

The rule first covered running servers too, so a cut-over of some slots exited with 0 without the source's version of a library. A server has the present version, so
it again needs `--replace` or `--merge`, as in 0.4.0.

**Cost.** The operator loads such libraries with `FUNCTION LOAD`.

**Tests.** `test_partial_restore_leaves_libraries_and_groups_alone` and `test_partial_import_of_a_server_copies_its_libraries`.
