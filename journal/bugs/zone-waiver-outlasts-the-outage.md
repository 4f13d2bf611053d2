# With `auto-repair no`, one zone kept acknowledging writes after a recovery

**Found by** an independent tester (a model). A shard was repaired into zones (a, a, b), and `cluster recover` waived
[the two-zone rule](one-zone-acknowledges-after-repair.md) during an outage of b. Zone b returned. At its next outage, zone a acknowledged 100
writes alone, which were lost with it.

**Cause.** Only the repair back into a third zone ended the waiver. It needs `auto-repair yes`, no learner, and three healthy members.

**Fix.** The primary ends the waiver as soon as a voter of another zone is in sync and answers, unless that voter is being replaced.

**Cost.** The shard needs that zone again from then on.

**Test.** `WaiverEndsWithoutAutomaticRepair`.
