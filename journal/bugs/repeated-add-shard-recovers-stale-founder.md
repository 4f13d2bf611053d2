# A repeated `add-shard` recovered an outdated founder

**Found by** a developer (a model), from a lead in [the same bug of `create`](repeated-create-recovers-stale-founder.md), on real processes. The founder
of an added shard died, and the shard then received a slot and a write. The founder returned beside two empty nodes while the other shard was down.
Repeating `add-shard` forced a recovery from its log, although no operator had accepted a loss.

**Cause.** `resume_foundings` took a founder without slots as proof that the shard had no writes. Only the maps of other shards could refute that.

**Fix.** If the founder has ever been elected, a second member must have a log too. Two of three logs hold every acknowledged write.
Refusing every elected founder would block the repetition after [a power loss before the third member has joined](power-loss-while-founding.md).

**Cost.** An added shard that has only one log after its first election needs `shard recover --fenced`.

**Test.** `test_add_shard_does_not_recover_a_founder_that_has_missed_a_migration`.
