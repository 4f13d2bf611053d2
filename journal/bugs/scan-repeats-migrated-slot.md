# A scan repeated the keys of a migrated slot

**Found by** a developer (a model) who checked the documented limits of 0.4.0. A proxy's `SCAN` returned about 1,100 of 1,000 keys.

**Cause.** Each shard had its own hash seed, so the new owner started the slot or collection again.

**Fix.** The seed derives from the cluster secret alone. A `SCAN` cursor then carries 23 bits of the seed's fingerprint, instead of 15 and the slot's epoch.

**Test.** `test_iterations_repeat_nothing_after_a_migration_with_a_cluster_secret`.

**Cost.** Keys now arrive in the target's hash order, which [is slower to insert](../scan-cursors.md#cost). Six migrations of 1.08 million keys in 300 slots took
1.20 to 1.67 s of CPU time on all nodes before (mean 1.44), and 1.28 to 1.83 s after (mean 1.50). They took 0.6 s either way.

**Open without a secret.** The random shard ID is then all that keeps an application's users from computing colliding keys, and a node learns the cluster's ID only
after it has loaded its keys. Such a cluster listens only on loopback. `test_proxied_scan_returns_the_keys_of_a_migrated_slot_once` is the expected failure.
