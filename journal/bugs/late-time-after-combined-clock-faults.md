# Combined clock faults of one member made the time late

**Found by** the simulator, once its wider tolerances applied only while their conditions held, in 4 of about 6,000 seeds with
forced clock faults. An independent tester (a model) had reported a late time in seeds 100264 and 1287. Those no longer
reproduced, so we cannot show that they had one of these causes.

| Faults | Cause | Fix | Test |
|---|---|---|---|
| A primary's wall clock is 3 s off, its monotonic clock runs at half rate, and its replicas stall | A faulty wall clock could not end a [prolonged confirmation](slow-clock-prolongs-confirmation.md): 102 ms late | It can, once the next sample is due | `SlowMonotonicClockBesideAWrongWallClockDoesNotProlongAConfirmation` |
| The same clocks, and one member falls silent | The slow clock aged that member's last sample, which stayed the median: 118 ms late | A sample expires by the faster local clock | `SlowMonotonicClockDoesNotProlongTheSampleOfASilentMember` |
| One member's clocks run slow, recover and run slow again, beside a dead member | A confirmed time had left a correct node's count 96 ms behind. The count then refuted its own wall clock, and the shard followed the slow member without bound | `correct_count` keeps a count within 50 ms of its wall clock, unless that is over 200 ms wrong | `ErrorOfAConfirmedTimeDoesNotMakeTheCountRefuteACorrectWallClock` |
| A slow primary, whose only witness has format version 1 | That member's shard time, which follows the primary, served as its count and refuted its wall clock: late without bound | It has no count | `Version1ExpiryTest` |

**Cost.** Beside a dead member, the shard waits in two more cases: a member of format version 1 has a wrong wall clock, or both
clocks of a member are 80 to 200 ms wrong.

## Changes to the simulator

| Was | Now |
|---|---|
| A wider tolerance applied to all shards for a whole seed, and lacked the one-way delay that the guarantee allows (seed 51032831) | `ClockToleranceLog` applies the guarantee's rows to one shard while their conditions hold |
| Any ten bytes 0xFF before a 2 or 3 counted as a later version, so an old node never got a result of `BITOP NOT` (seed 7001560) | A longer run is a value. A value with exactly ten is still mistaken |
| No slewed clocks during an upgrade | They are drawn |
| Single faults had a larger backlog, and no slow command | The backlog is drawn as in other seeds. A slow command on a primary may stop writes for its duration and 1 s |
