# A restore lacked seconds of writes after a follower's wall clock had been ahead

**Found by** a tester (a model) of the change that ends all shards at one instant. `--until` a time in a later downtime of the
follower exited with 0, and lacked 3.65 s of acknowledged writes.

**Cause.** The archive's clock never goes backward, so it resumed where it had stopped and omitted the downtime. All resumed
entries were clamped to one commit time, at which the cut then ended.

**Fix.** An entry whose commit time is clamped by more than the margin of the shard clocks gets none, and is ordered by its shard
time.

**Tests.** `test_restore_covers_the_downtime_of_a_follower_whose_clock_was_ahead`.
