# A copy of a standby can keep part of a transaction

**Found by** an independent tester (a model).

**Symptom.** Without a fault, 2 of 12 backups of a standby and 5 of 12 promoted mirrors of it had part of a transaction that spans slots.

**Cause.** A mirror applies a position to each shard on its own, and a copy can end between them.

**Open.** A fix needs a cross-shard commit of each position on the standby, or a cut that waits for the mirror, which may be dead. Neither was attempted. A refusal would
remove the only way to save a standby's keys without promoting it. `backup`, `backup --follow` and `mirror` now warn at their start.

**Tests.** `test_copy_of_a_standby_warns_until_its_promotion`, and the expected failure `test_promoted_copy_of_a_standby_has_whole_transactions`.
