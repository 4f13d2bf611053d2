# After `unfence`, an import suspected a former replica

**Found by** an independent tester (a model). It was a regression of [the fix for `unfence`](replica-that-missed-unfence.md).

**Symptom.** `import --follow` from a mirror's former target needed `--confirm-primary`, although all replicas were listed.

**Cause.** The new replication ID makes each replica synchronize again, and the import takes each synchronization beyond the replicas for that of a former one.

**Fix.** `unfence` sends the marker with which imports discount their own synchronizations, once for each replica that it has seen connected under both IDs.
A marker follows its synchronization, so an interrupted run can only cause a refusal.

**Cost.** `unfence` of a mirror's target waits up to 3 s for the replicas. One that reconnects later still causes the refusal.

**Test.** `test_import_after_unfence_counts_each_replica_once`.
