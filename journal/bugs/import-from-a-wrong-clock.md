# An import from a server with a wrong clock dropped its holds

**Found by** an independent tester (a model). The source's clock was 15 minutes behind. `import --follow` exited with 0, and the
target had none of 1,000 holds of 10 minutes. 0.4.0 does the same.

**Cause.** Deadlines are copied as absolute times. Migrations compare the two clocks, but the import did not.

**Fix.** Before the copy, and again before the cut-over's pause, the import reads each source primary's clock between two readings of the
target's. It refuses a certain offset of over 1 s, the limit of migrations, if that primary has any deadline. Shifting the deadlines was
rejected: one that the application has computed, as for `EXPIREAT`, is already right.

**Cost.** Up to three round trips for each source shard, twice. An offset below 1 s, or one that ends between the checks, still shifts deadlines,
as it does on the source itself. Files carry no evidence of their writer's clock error.

**Tests.** `test_import_clocks.py`.
