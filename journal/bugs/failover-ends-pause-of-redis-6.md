# A failover ended the pause that fenced Redis 6.2

**Found by** an independent tester (a model), on 0.4.0. After status 0, a `FAILOVER` and a failback let a script write on the
source.

**Cause.** Before 6.2.7, scripts ignore `min-replicas-to-write` (`scripting.c`), so only a pause stopped them. That version has
one pause for all purposes, which `clearFailoverState` ends.

**Fix.** The fence also takes `EVAL` and `EVALSHA` from every user, and stores the earlier rules in disabled users, from which
`unfence` restores them. `maxmemory` would not stop deletions, and `REPLICAOF` would disturb the replicas. If the source forbids
`ACL` or `CONFIG`, a pause is the only means left, and the import says that a failover ends it.

**Cost.** The import needs the permission for `ACL`, and the source's users cannot run scripts until `unfence`.

**Tests.** `test_fence_of_redis_6_refuses_scripts_without_its_pause`. The case of Redis 6.2 in
`test_pause_is_held_if_the_source_cannot_be_fenced` now forbids `ACL`, so that its script is still held.
