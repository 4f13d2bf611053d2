# A planned shard could not be removed

**Found by** a developer (a model), from a tester's lead. After an interrupted `add-shard` whose nodes were then lost, `cluster check`, `rebalance` and `remove-shard`
failed indefinitely. A shard with a forced recovery waited for the planned one's answer. Restarts were not blocked, since a planned shard is no witness.

**Cause.** Only a shard's own primary could remove it.

**Fix.** `remove-shard --fenced` sends `CLUSTER CANCELSHARD` to every other primary. It first checks that no map has a published record of the shard, that
none of its members runs, and that the other primaries' logs own every slot, with none migrating. Each primary checks its own map again.

The survey still waits for a planned shard: the survivor may have missed both its record and a handoff to it. For the same reason, the
removal is [refused during that wait](removal-discards-formed-shard.md).

**Limit.** It waits while another shard is lost, so `shard recreate` comes first.

**Tests.** The first three of `tests/integration/test_shard_removal.py`.
