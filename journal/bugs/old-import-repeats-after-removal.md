# An import of 0.2.0 was applied again once its shard was removed

**Found by** an independent tester (a model). The repeated command revived all deleted keys, and exited 0.

**Cause.** Only the removed shard's job history had recorded the import.

**Fix.** A handoff gives its slots an uncertain origin for each listed commit of `slotkv import` that has none. Its alias is the digest in
the job ID. Refusing every populated slot after any removal would instead have refused all new sources.

**Limit.** A record that was evicted, or that the slots had left behind before the upgrade, ended with its shard. That is
[fixed since](unlisted-old-import-repeated.md), except for format version 1.

**Test.** `test_import_of_format_version_2_is_not_repeated_after_its_shard_is_removed`.
