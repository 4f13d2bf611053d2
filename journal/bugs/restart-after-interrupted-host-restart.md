# `cluster restart` restarted nothing after an interrupted `restart --host`

**Found by** an independent tester (a model). It printed "Restarted 0 nodes" and exited 0, and the other hosts kept their old
settings.

**Cause.** A node that was drained for a restart, with no mark left in the cluster, was taken as proof that a run over all hosts
had reached its last one.

**Fix.** Without marks, only the drained nodes count as restarted.

**Cost.** A run over all hosts that is interrupted during the start of its last host restarts the others twice.

**Tests.** `test_restart_after_an_interrupted_restart_of_one_host_covers_the_others` in `tests/integration/test_maintenance.py`.
