# A node's wrong clock rate made a restore end its shards a second apart

**Found by** an independent tester (a model). While the follower was stopped or paused for 5 s, one primary's monotonic clock gained or lost 1 s.
`--until` most times of that downtime exited with 0, and had writes without earlier acknowledged ones.

**Cause.** Round trips measure a node's clock only while the follower runs. It extrapolated from its first sample, or interpolated across the pause,
and the cut trusted the result without a bound. By reading, the mirror's feed had the same fault, and so had a follower whose own monotonic clock stood still, as in a suspension.

**Fix.** `ClockMapping` knows which times lie between close samples. For the others, it measures the shard clock after the gap, and limits each commit time to the entry's shard time
plus the range of that clock's offsets before and after the gap. An entry's proposal orders it as well as its commit does, so the limit changes no order under correct clocks.
If that offset has changed by over 260 ms, the local clock was wrong. The gap's entries then get no commit time, and their shard times order them.

Two simpler rules were rejected. Ordering every gap by the shard clocks would lose the exact order after each ordinary restart. Limiting only the cut to 260 ms around the chosen time
would leave that error, and would reorder writes beside a shard whose clocks are constantly further off.

**Limit.** A wrong rate still displaces a write by up to 20 ms beyond the shard clock's range, or by 260 ms if the clock has regained its old offset within one pause.

**Cost.** One `TIME` for each stream, and one after each gap of over 260 ms.

**Tests.** `test_shards_end_together_after_a_wrong_clock_rate_in_the_downtime_of_a_follower`, `ClockGapTest`.
