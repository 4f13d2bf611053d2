# An import without `--follow` read a primary that Sentinel had deposed

**Found by** an independent tester (a model), by reading. A test confirmed it: the import exited with 0, and lacked the new primary's writes.

**Cause.** A deposed primary keeps its role for 8 s or more. Only `--follow` asked Sentinel, and without it only a cluster's replicas were checked.

**Fix.** After the snapshot, the import waits for an announcement of Sentinel on the source, and requires the announced primary to have the source's replication ID.
That needs no password of Sentinel, and also holds for another address of the primary and for a replica as the source.

**Cost.** Up to 2 s for a source with a Sentinel, and 3 s for one that has had a subscriber but has no Sentinel.

**Test.** `test_primary_that_sentinel_has_deposed_is_refused_without_follow`.

**Second round.** Another tester (a model) imported a stale snapshot in two more ways.

- Sentinel's demotion closed the subscription of the check, which then only warned. Repeating the check would pass, because the source takes its successor's replication ID. So the import
  now fails if the source was a primary before the snapshot and is none after the check. It costs one more topology request. Test: `test_demotion_during_the_sentinel_check_fails_the_import`.
- The deposed primary had just restarted, so it had no subscriber yet and no statistics of one. The check then waited only for a source that had loaded keys.

**Third round.** A source that had restarted empty still passed, also with `--follow`, and a check that failed was only a warning.

- Every standalone source must now have run for 3 s. Waiting only for an empty one would miss a source that has taken one write since.
  Tests: `test_deposed_primary_that_restarts_empty_is_refused` and `test_import_outlasts_the_reconnection_of_a_sentinel`.
- A check that fails needs `--confirm-primary`, which no longer needs `--follow`. A port mapping needs no flag: `CLIENT LIST` shows the address at which Sentinel has reached
  the source, and a replica's `INFO` shows its primary. Either can equal the announced address. Test: `test_sentinel_confirms_a_source_without_a_connection_to_its_primary`.
- A source whose Sentinel has disconnected needs the flag if it has lost all replicas, and has counted the commands that Sentinel sends. Refusing after any surplus
  synchronization would refuse each application with subscribers whose replica has once reconnected. Tests: `test_source_that_sentinel_may_have_deposed_needs_a_confirmation`
  and `test_application_with_subscribers_is_no_disconnected_sentinel`.

That costs up to 3 s for a source that has just started, as in most tests. A user without `PUBSUB` needs the flag if the source has any channel, and so does an application with
named connections and subscribers whose replicas have all left.

**Limit.** A deposed source that no Sentinel reaches passes if it has restarted or still has a replica. It then equals a server that never had a Sentinel, and it stores no address to ask.
