# `cluster broken-transactions` succeeded without asking a shard

**Found by** an independent tester (a model). For a user without permission to query the shards, the command printed warnings and "No shard lists a broken transaction", and exited with 0.

**Cause.** It shares its listing with `recover` and `recreate`, for which a shard that does not answer is only a warning.

**Fix.** The listing reports whether it is complete. The command fails after printing a partial list, also if an exchange of outcomes has not finished.

**Elsewhere.** By reading, `group list`, `config get`, `backup status` and `unfence` already fail if they can query nothing. `list-spares` prints the map that the seed has.
`unfence` still only warns if it cannot ask Sentinel for disconnected replicas.

**Cost.** A script that lists the transactions beside a shard without a primary now sees exit status 1.

**Test.** `test_listing_fails_while_a_shard_has_no_quorum`.
