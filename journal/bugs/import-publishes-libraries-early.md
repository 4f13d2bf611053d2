# An import changed the libraries before it had verified or published anything

**Found by** an independent tester (a model), on 0.4.0. A stopped import kept its libraries. An unloadable one passed the dry run,
and failed the import after others were replaced. A failover of the target during the loads failed the import.

**Cause.** The libraries were loaded one at a time, on one connection, before the first job.

**Fix.** `plan_libraries` has the target compile each library without storing it, also in a dry run. One retried `FUNCTION
RESTORE` loads all of them directly before the first commit, and a run that publishes no slot restores the earlier ones. Compiling
in the CLI would need a node's services, and could differ from the target's release. A run that is killed between the load and the
commit still leaves its libraries.

**Cost.** The load is part of the source's pause.

**Tests.** `tests/integration/test_import_libraries.py`.
