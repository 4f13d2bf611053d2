# An import without `--follow` read a primary that Sentinel had deposed

**Found by** an independent tester (a model), by reading. A test confirmed it: the import exited with 0, and lacked the new primary's writes.

**Cause.** A deposed primary keeps its role for 8 s or more. Only `--follow` asked Sentinel, and without it only a cluster's replicas were checked.

**Fix.** After the snapshot, the import waits for an announcement of Sentinel on the source, and requires the announced primary to have the source's replication ID.
That needs no password of Sentinel, and also holds for another address of the primary and for a replica as the source.

**Limit.** A source that no Sentinel reaches shows no sign of the failover. If the user may not subscribe, or the announced primary is unreachable, the import only warns,
because a refusal would break imports with a restricted user or through a port mapping.

**Cost.** Up to 2 s for a source with a Sentinel, and 3 s for one that has had a subscriber but has no Sentinel.

**Test.** `test_primary_that_sentinel_has_deposed_is_refused_without_follow`.

**Second round.** Another tester (a model) imported a stale snapshot in two more ways.

- Sentinel's demotion closed the subscription of the check, which then only warned. Repeating the check would pass, because the source takes its successor's replication ID. So the import
  now fails if the source was a primary before the snapshot and is none after the check. It costs one more topology request. Test: `test_demotion_during_the_sentinel_check_fails_the_import`.
- The deposed primary had just restarted, so it had no subscriber yet and no statistics of one. The check now waits until a source that has loaded keys has an uptime of 4 s.
  A source that has restarted empty is not delayed, and can still pass. Only the tester's script covers this.
