# A migration to an older shard lost the origins of its slots

**Found by** an independent tester (a model). After an upgrade, `add-shard` with nodes that still ran 0.2.0 and a rebalance, a repeated
import revived 98 of 200 deleted keys.

**Cause.** The source handed the origins to a shard of format version 2, which cannot store them.

**Fix.** The source fails such a migration, as it does for slot groups and format version 1.

**Cost.** Imported slots move only to upgraded shards.

**Test.** `ImportOriginsTest.OnlySlotsWithoutAnOriginMoveToFormatVersion2`.
