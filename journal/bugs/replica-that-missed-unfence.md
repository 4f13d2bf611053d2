# A replica that missed `unfence` revived an old mirror

**Found by** the developer of the [first fix](stale-fence-token-revived-a-mirror.md) (a model).

**Symptom.** A replica was disconnected during `slotkv unfence`, reconnected, and replaced a primary that then stayed down. The old mirror deleted the newer keys.

**Cause.** The replica kept the token, and its replication IDs equalled those after an ordinary failover. The mirror also took an all-zero previous ID for that of a direct
successor. A server has that after a restart from an AOF, and after `repl-backlog-ttl` without replicas.

**Fix.** `unfence` removes the primary's token in one transaction with `REPLICAOF` to port 0 and `REPLICAOF NO ONE`, which changes the replication ID. Any replica with a later
write has the new ID, so it is no direct successor, and the mirror waits for the other servers. A zero ID is no evidence any more. The recorded primary may still change its
own ID, if it has received no replication since and has [never reset its statistics](reset-statistics-hid-a-failback.md).

| Not built | Reason |
|---|---|
| Wait for the former primary after every failover | Each crash of a primary would stop the mirror and its promotion |
| A key or library as a marker, which `unfence` deletes | Backups and imports of the target would have it |
| Compare replication offsets | Pings advance them, and a killed mirror has not stored its last one |

**Cost.** `unfence` of a mirror's primary with a backlog needs `REPLICAOF`. Its replicas resynchronize partially, and its blocked clients get an error. A primary that restarts
without an RDB file needs all recorded servers before the mirror continues.

**Limits.** A fence that is lifted by `CONFIG SET` changes no ID. Neither does `promote`, which ends its directory, but not an older copy of that. A Redis cluster refuses `REPLICAOF`. There `unfence`
fails while a node is unreachable, and the mirror needs its token on all primaries.

**Open.** Both of the last two lose keys, and are in the README with the expected failures `test_copy_of_a_directory_from_before_its_promotion_deletes_nothing` and
`test_token_of_a_cluster_replica_that_missed_unfence_is_not_trusted`. No fix was attempted. `promote` could change the ID too, but it verifies the target's history and token
after lifting the fence and when it is repeated, so it would need a stored stage for that change. A cluster needs recorded servers, and other evidence of a direct successor.

**Tests.** `test_token_of_a_replica_that_was_disconnected_during_unfence_is_not_trusted`, `test_replica_continues_after_unfence`,
`test_unfence_without_replicaof_leaves_the_fence` and `test_mirror_continues_after_the_backlog_of_a_dead_replica_is_freed`.
