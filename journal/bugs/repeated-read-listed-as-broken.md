# A repeated cross-shard read was listed as a broken transaction

**Found by** a tester (a model), twice in 44,000 requests under failovers and partitions. `cluster broken-transactions` listed `lost-prepare`
without any forced recovery, while the history had no violation.

**Cause.** A read with locks, such as `EVAL_RO`, has a decision. If its reply is lost, the proxy repeats the read and releases the first
attempt. The release could precede that attempt's commit at the participant.

**Fix.** A participant that has only read gets an abort, which unlocks as a commit does. No recovery can break its part either.

**Test.** `ReleasedReadIsNoBrokenTransaction`.
