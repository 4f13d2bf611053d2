# A dead replica of another shard stopped the mirror

**Found by** an independent tester (a model).

**Symptom.** One primary of a Valkey cluster restarted from its AOF while a replica of another shard was dead. The mirror waited for that replica indefinitely.

**Cause.** A primary without a marker needed the confirmation of every recorded server of the cluster, though it can have replicated only from those of its shard.

**Fix.** A silent server does not count if the cluster lists it as the replica of another primary, or another primary has inherited its replication ID. A server that answers still counts.

**Cost.** Two more requests after a restart or failover.

**Test.** `test_dead_replica_of_another_shard_does_not_stop_the_mirror`.
