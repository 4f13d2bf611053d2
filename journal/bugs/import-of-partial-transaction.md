# An import published half of a logged transaction

**Found by** an independent tester (a model), from another project's bug report. A source that recovers from a crash inside a
transaction can leave its `MULTI` in the append-only file. The import published a sold seat without its order, and exited 0.

**Cause.** The parser took the `EXEC` of the next transaction for the end of the unfinished one.

**Fix.** A `MULTI` inside a transaction makes the file corrupt. It cannot be repaired: nothing marks where the unfinished transaction ends
and the acknowledged commands after the restart begin.

**Cost.** Such a source needs `BGREWRITEAOF` first.

**Test.** `test_log_with_an_unfinished_transaction_before_another_is_refused` in `tests/integration/test_import_files.py`.
