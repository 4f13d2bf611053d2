# An import counted itself as a hidden replica of a Sentinel

**Found by** an independent tester (a model). It was a regression of the check for unannounced replicas.

**Symptom.** After 10 s of following a source with a Sentinel, the cut-over and every later run needed `--confirm-primary`, which also discards Sentinel's list.

**Cause.** Sentinel registers the import's link as a replica with port 0, and keeps it. The import omitted that entry from the list, but not from `num-slaves`.

**Fix.** It subtracts those entries.

**Cost.** None.

**Test.** `test_link_of_an_import_is_no_replica_of_a_sentinel`.
