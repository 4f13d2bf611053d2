# A new shard served without the settings and libraries

**Found by** an independent tester (a model). A recreated shard acknowledged up to 102 writes under `read-only yes`. With a broken link between
two primaries, an added shard did so too, and `remove-shard` of the only older shard then deleted all libraries and settings.

**Cause.** Only reads of the catalog checked whether it was complete. The pull went only to the other primary, and a shard retired without
evidence of another copy.

**Fix.** Until its catalog is complete, a shard admits no request with keys, accepts no slot and reports itself as not serving, so `add-shard`
and `recreate` wait. Pulls and announcements also travel through replicas. A shard retires only after another has announced its digest.

**Cost.** A recreated shard serves one round trip later, and needs one other primary for that. A removal can wait for an announcement, 500 ms.

**Test.** `test_new_shard_catalog.py`, `ShardRetiresOnlyOnceAnotherHasConfirmedItsCatalog`.
