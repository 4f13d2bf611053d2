# `remove-shard` deleted entries of the broken transactions' list

**Found by** an independent tester (a model). After a forced recovery, the removal of a participant silently dropped its entries, although its
keys had moved on unreconciled.

**Cause.** The entries are control records, which no migration copies.

**Fix.** `CLUSTER RETIRESHARD` refuses while the list has entries, both before the drain and at the commit.

**Cost.** The operator must run `broken-transactions --clear` first.

**Test.** `test_recovery_lists_a_transaction_that_one_shard_has_lost`.
