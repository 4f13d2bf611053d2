# `cluster restart` and `undrain` failed beside an import

**Found by** an independent tester (a model). Both timed out on a healthy cluster while `import --follow` waited for its cut-over.

**Cause.** They waited for even primaries, but a primary postpones its move while it runs a transfer or a backup.

**Fix.** `NODESTATE` reports `has_running_job`. If all primaries that are to move have one, the command says so and succeeds. The map
[does not carry that fact](../primary-balance.md), since it would change with every job. Nodes of earlier releases do not report it.

**Test.** `test_undrain_does_not_wait_for_primaries_with_open_imports`.
