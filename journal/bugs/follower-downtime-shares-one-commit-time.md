# A restore lacked seconds of writes after a follower's wall clock had been ahead

**Found by** a tester (a model) of the change that ends all shards at one instant. `--until` a time in a later downtime of the
follower exited with 0, and lacked 3.65 s of acknowledged writes.

**Cause.** The archive's clock never goes backward, so it resumed where it had stopped and omitted the downtime. All resumed
entries were clamped to one commit time, at which the cut then ended.

**Fix.** An entry whose commit time is clamped by more than the margin of the shard clocks gets none, and is ordered by its shard
time.

**Tests.** `test_restore_covers_the_downtime_of_a_follower_whose_clock_was_ahead`.

## The shards still ended seconds apart

**Found by** another tester (a model). For times in a window of 300 ms of such a downtime, one shard ended at the chosen time and the others 4.9 s earlier.

**Cause.** Entries that were clamped by less than the margin kept the stream's old commit time. The cut took that as the common instant, and ended
the other shards before the downtime. A wall clock that is set forward between two runs displaces commit times in the same way.

**Fix.** The archive's clock no longer omits the downtime. A starting follower asks the primaries how much shard time has passed since their streams ended,
and uses its own wall clock only if one agrees within 10 ms. Otherwise it takes their median. A first version tolerated 260 ms, and a review showed that a step of 200 ms then
still ended the shards 200 ms apart. Ignoring the instant beside unordered entries would have missed shards
that were idle during the downtime.

**Cost.** One request at the start, or one for each shard after a step. A restarted follower waits until any followed shard has a primary.

**Tests.** `test_shards_end_together_in_the_downtime_of_a_follower_whose_clock_was_ahead`, `test_shards_end_together_after_a_small_step_of_the_clock_of_a_follower`.
