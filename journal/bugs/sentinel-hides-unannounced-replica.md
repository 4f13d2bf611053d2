# A replica that Sentinel does not announce stayed unfenced

**Found by** an independent tester (a model), on 0.4.0. A replica with `replica-announced no` was down during the cut-over.
Sentinel later promoted it, and it accepted writes.

**Cause.** `SENTINEL REPLICAS` omits such replicas, and any Sentinel disabled the count of synchronizations on all members.

**Fix.** The announced and connected replicas must reach `num-slaves` of `SENTINEL MASTER`. The count is checked on replicas too,
whose own replicas Sentinel does not know.

**Cost.** An unannounced replica that is disconnected needs `--confirm-primary`.

**Tests.** `test_unannounced_replica_of_a_sentinel_must_be_connected`.
