# A library change that got `UNKNOWN` undid the next one

**Found by** an independent tester (a model). A primary lost its peers during `FUNCTION LOAD REPLACE`. The client got `UNKNOWN` and loaded a
second version. When the former primary reconnected, the cluster returned to the first. `CLUSTER SETCONFIG` and `SCRIPT FLUSH` shared the code.

**Cause.** The round outlived its term and its connection, and drew its version only once all shards had answered.

**Fix.** A round ends with its term or its connection. It asks its own shard last, which proves that the node still led after all that it
has read. A delayed request fails [the sequencer's](catalog-changes-have-no-order.md) precondition. A `SCRIPT FLUSH` loses a tie of sequences.

**Cost.** A failover now fails a running change with `UNKNOWN`, and a client that disconnects before the reply can cancel its change.

**Test.** `DelayedChangeOfADeposedPrimaryNeverFollowsALaterOne`, `ChangesOfAnIsolatedPrimaryEndWithItsTerm`.
