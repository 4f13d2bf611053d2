# A standby's healthy shards answer `LOCKED` beside a dead decider

**Found by** an independent tester (a model), after [positions became transactions](copy-of-a-standby-splits-transactions.md).

**Symptom.** All nodes of one shard died during a position. Another shard then refused `DBSIZE`, and reads of that position's keys, until the first returned.

**Cause.** That shard was the decider. A prepared participant has the same state in two histories. In one, the decider has committed and has served a new value before it
died, so the old value would be half of a transaction. In the other, it has not committed, and serves the old value when it returns, so the new one would be half of a transaction.
No reply is right in both. The mirror cannot tell them apart either, if the decider dies before it replies.

**Not changed.** This is the blocking of two-phase commit, which clients' transactions have too. It needs the loss of a shard's majority. Another decider only moves it. Serving
both versions by a timestamp would need multi-version storage, and readers that carry the timestamp between shards. Without atomic positions, readers and backups got parts of
transactions without any fault, which is worse. The manual states the behavior.

**Cost.** The keys of one position, and listings, are unreadable during that outage.

**Test.** `test_dead_decider_locks_only_the_keys_of_its_position` shows that the other keys stay readable, and that the locks end when the decider returns.
