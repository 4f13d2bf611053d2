# `add-shard` skipped its check for an older shard without a quorum

**Found by** an independent tester (a model). With two members of a shard of format 2 down, `add-shard` formed a new shard. One of them missed a migration to it,
and [served the old value](older-survivor-misses-added-shard.md) after a forced recovery.

**Cause.** The check read the shard's format version only from serving members.

**Fix.** It reads it from every answering member that has committed entries. An empty node reports version 1 in any shard.

**Open.** If no such member answers, the version is unknown. Refusing then would also block `add-shard` beside a lost shard of format 3, so that was not built.

**Test.** `test_add_shard_refuses_while_an_older_shard_has_no_quorum`. Its cases with three stopped members are expected to fail.
