# A replica that missed the end of the fence revived an old mirror

**Found by** the developer of the [first fix](stale-fence-token-revived-a-mirror.md) (a model).

**Symptom.** A replica was disconnected during `slotkv unfence` or `promote --skip-refused`, reconnected, and replaced a primary that then stayed down. The old mirror deleted the
newer keys. In a Redis cluster of one shard, a former primary that had missed `unfence` did the same.

**Cause.** The token is configuration, which is not replicated, and it vouched for data, which is. The replica kept the token, and its replication IDs equalled those after an
ordinary failover. A cluster's primaries were not verified at all.

**Fix.** The evidence is now in the data. The mirror loads a function library, the *marker*, that names its token and the primary's replication ID. `unfence_node` deletes it before
it lifts the fence, so the deletion precedes every other client's write in that ID's stream. A primary that the mirror has not recorded is trusted only if it has the token, which
covers the writes under its own ID, and the marker of that ID or the previous one. Otherwise all recorded servers must confirm the token, now also in a cluster.

| Option | Result |
|---|---|
| `unfence` changes the replication ID with `REPLICAOF` | Built first, and removed. A cluster refuses the command, `promote` verifies the ID, and it caused [two](unfence-missed-a-chained-replica.md) [regressions](unfence-counted-as-a-former-replica.md) |
| Wait for the former primary after every failover | Each crash of a primary would stop the mirror and its promotion |
| A marker without the replication ID | A replica that is unfenced while its primary is down cannot delete it, and later passes it on with newer writes |
| A library that marks the end of the fence | It would stay in the live data, and `FUNCTION FLUSH` would revive the mirror |
| Compare replication offsets, or read the backlog | Pings and expiries advance them, and an expiry looks like a client's `DEL` |

**Cost.** `FUNCTION LIST` and the RDB files of a fenced target show one more library, which imports omit. `unfence` of such a target needs `FUNCTION`, `EVAL` and `WAIT`. A primary
that restarts without an RDB file, or that refused the marker for its memory, needs all recorded servers before the mirror continues. That now includes the nodes of a cluster.

A fence that `CONFIG SET` lifts leaves the marker. That has [its own check](manually-lifted-fence.md).

**Tests.** `test_copy_of_a_directory_from_before_its_promotion_deletes_nothing`, `test_token_of_a_cluster_replica_that_missed_unfence_is_not_trusted`,
`test_token_of_a_cluster_primary_that_missed_unfence_is_not_trusted`, `test_token_of_a_replica_that_was_disconnected_during_unfence_is_not_trusted`,
`test_mirror_follows_the_cluster_replica_of_a_dead_primary` and `test_concurrent_unfence_commands_succeed`.
