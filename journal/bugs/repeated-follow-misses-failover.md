# A repeated cut-over missed the failover that had stopped the first

**Found by** an independent tester (a model). The second run fenced the former primary, and exited 0 without the new one's writes.

**Cause.** A standalone server does not list a promoted replica, and only the failed process had known it.

**Fix.** A run stores each replica that it sees in the target, before it relies on it. A later run from the same address or `run_id`
verifies and fences those too. The record is the ID of an aborted job, since a commit would publish reserved slots.

A second tester lost the record by removing the one shard that had it, and promoted a chained replica that had connected during
the run. Each shard now stores a copy, and the periodic discovery asks all members.

**Cost.** A replica that was retired after an earlier run needs `--allow-incomplete`. The record is lost after 1,000 further aborted jobs
on each shard.

A promotion before any run is [a separate bug](failover-before-first-follow.md).

**Tests.** `test_repeated_run_verifies_the_replicas_of_an_earlier_one` and the next three.
