# `remove-shard` discarded a formed shard as only planned

**Found by** an independent tester (a model), as a regression of [the removal of planned shards](planned-shard-cannot-be-removed.md). A survivor had missed a
shard's founding and a migration to it. After its recovery, `remove-shard --fenced` discarded that stopped shard, and the survivor served the old values.

**Cause.** The command relied on the source's log having every handoff, and accepted a recovered primary that was still asking this very shard for lost ones.

**Fix.** A primary refuses `CLUSTER CANCELSHARD` while its survey blocks requests. The command checks every primary first, also with `--dry-run`, because
one primary's tombstone spreads to all.

**Cost.** A shard that really was only planned needs `shard recover --skip-other-shards` before its removal.

**Test.** `test_planned_shard_is_not_removed_while_a_recovered_one_awaits_it`. It replaces a test that expected the removal to succeed.
