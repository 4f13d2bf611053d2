# A spare discarded itself when it joined a recovered shard

**Found by** an independent tester (a model). After any `shard recover`, 3 of 4 runs of `replace-node --new SPARE` timed out, because the spare had stored
that it was removed from the cluster.

**Cause.** A node joins at the first message, but adopts the sender's term only once it has the sender's address epoch. Meanwhile it had the term zero.
A spare has a map, whose record of a later recovery epoch did not list it yet, which is the definition of a discarded node.

**Fix.** A node joins in the first term of the sender's recovery epoch. That also corrects the verdicts of witnesses and of the CLI. No cost.

**Test.** `RepairTest.SpareJoinsAShardThatHasHadAForcedRecovery`.
