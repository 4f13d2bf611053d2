# After `unfence`, an import suspected a former replica

**Found by** an independent tester (a model). It was a regression of [the fix for `unfence`](replica-that-missed-unfence.md).

**Symptom.** `import --follow` from a mirror's former target needed `--confirm-primary`, although all replicas were listed.

**Cause.** The new replication ID makes each replica synchronize again, and the import takes each synchronization beyond the replicas for that of a former one.

**Fix.** `unfence` first waited up to 3 s for the replicas, and discounted their synchronizations. It now changes no replication ID, so they stay connected.

**Cost.** None.

**Test.** `test_import_after_unfence_counts_each_replica_once`.
