# Another client's rejected SYNC hid a promoted replica

**Found by** an independent tester (a model). After `redis-cli --rdb` without the password, `--follow` from a former primary exited 0 without the new primary's writes.

**Cause.** The CLI marked its own synchronizations with a malformed `SYNC`, and subtracted every rejected `SYNC` from the count of replicas.

**Fix.** The marker is a malformed `PFSELFTEST`, an internal command that replicas and backup tools do not send. The source never executes it.

**Cost.** If the source has renamed `PFSELFTEST`, an earlier run or dry run makes `--follow` ask for `--confirm-primary`, as a second tester (a model) showed.

**Open.** A run that ends in the round trip between a snapshot's marker and its `PSYNC` still hides one replica. Sending that marker after the reply
was not tried: the reply can wait for a background save, and each interruption there would require `--confirm-primary`. `test_marker_without_a_snapshot_hides_no_promotion` is expected to fail.

**Test.** `test_rejected_sync_of_another_client_hides_no_promotion`.
