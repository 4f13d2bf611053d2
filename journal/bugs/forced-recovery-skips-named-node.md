# A forced recovery continued without the node that the operator had named

**Found by** the simulator, once its operator ran `shard recover` in shards of three voters. The named node had the newest log and a
stalled disk. The other two elected a primary without its writes, although all three were running.

**Cause.** A node that got a forced probe waived every silent voter after a second, including the sender.

**Fix.** Such a node proceeds only once the named node has a floor, and adopts that floor.

**Test.** `RecoveryTest.ForcedRecoveryMakesNoOtherNodeSkipTheNamedOne`.
