# A host name in `--source-replicas` hid a promoted replica

**Found by** an independent tester (a model), after [the flag was added](restart-hides-promoted-replica.md).

**Symptom.** With a replica or the primary listed by its host name, `import --follow` exited with 0 without the writes of an omitted, promoted replica.

**Cause.** The count of synchronizations was compared with a count of endpoints. `INFO` lists a replica by its IP address, so the name counted as one more.

**Fix.** The comparison follows the inspection of all members, and counts distinct `run_id`s. A replica counts for a server only if that server has listed it, or if it names that
server and has the primary's replication ID. A server with several addresses is fenced through one.

Sentinel had the same mistake, which a developer (a model) found by reading. A replica that it lists by its address, and `INFO` by its name, stood in for an unannounced one that
was disconnected. Those are now compared by `run_id` too.

**Cost.** A listed replica that is disconnected, and knows its upstream by another address, needs `--confirm-primary`.

**Tests.** `test_listed_alias_does_not_hide_a_promoted_replica`, `test_alias_does_not_hide_an_unannounced_replica_of_a_sentinel` and `test_server_with_an_alias_is_fenced_once`.
