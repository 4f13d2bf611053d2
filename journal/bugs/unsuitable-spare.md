# A repair chose a spare with a wrong clock or an earlier version

**Found by** a review of the tests and the manual (a model). The first spare can give a shard two wrong clocks. The second cannot read
the shard's log.

**Cause.** Neither side of a claim checked the clock or the version.

**Fix.** The claim of a shard of version 3 carries the shard time. An earlier program cannot decode it, and a spare whose clock is over
500 ms off ignores it. The primary then asks the next spare.

**Tests.** `RepairTest.SpareWithAWrongClockGrantsNoClaim`, `RepairTest.SpareOfAnEarlierVersionGrantsNoClaim`.
