# FLUSHALL emptied another shard

**Found by** an independent tester (a model). During a handoff, `valkey-cli -c FLUSHALL` on the source emptied the target and printed `OK`.

**Cause.** The request got the `ASK` of the moving slot, although it names no key.

**Fix.** After the same wait it gets `CLUSTERDOWN`, which clients retry at the same node.

**Test.** `MigratingSlotTest.ServesOnlySingleReads`, which had expected the redirect.
