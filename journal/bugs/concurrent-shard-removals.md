# Concurrent shard removals exchanged their slots

**Found by** an independent tester (a model). Two `remove-shard` commands moved the same slots between their shards five times, and both failed.

**Cause.** Each drains to the shards with the fewest slots, which includes the other's.

**Fix.** A removal locks the first two primaries until it ends. Its lock has a scope of its own, because a drain can be long and must delay no repair.

**Cost.** The second command waits, and fails if the first outlasts its `--timeout`. If both locks are lost, the commands can still fail as before, without loss.

**Test.** `test_concurrent_removals_of_different_shards_succeed`.
