# A restore skipped slots that another had overwritten

**Found by** an independent tester (a model), as a lead. After a part of backup A and all of backup B, restoring A with `--replace` exited
0 with B's values in the slots of that part.

**Cause.** A's origin outlived its values.

**Fix.** A commit with `REPLACE` makes the origins uncertain whose populated slots it writes to. The run then asks for `--restart`.

**Not changed.** A slot whose keys clients have deleted stays finished while most populated slots have keys. Those deletions are
acknowledged writes, which a resumed run must not undo.

**Cost.** An interrupted import cannot resume without `--slots` or `--restart` after another one has used `--replace` on its slots.

**Tests.** `test_slots_that_another_import_has_replaced_are_not_skipped` and
`ImportOriginsTest.ReplaceMakesOnlyOriginsWithKeysInItsSlotsUncertain`.
