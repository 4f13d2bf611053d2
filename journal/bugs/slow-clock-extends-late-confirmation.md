# A slow monotonic clock added its error to a late confirmation

**Found by** the simulator, in 3 of 25,000 seeds at commit 2caadc25. Only the first was a bug of the product.

| Seed | Cause | Fix |
|---|---|---|
| 980022919: the time was 142 ms late, where the guarantee allows about 100 ms | With one witness, a primary confirmed its own wall clock, which was 72 ms late. Its monotonic clock ran at half rate, and could lose [another 80 ms](slow-clock-prolongs-confirmation.md) before the confirmation ended | Both errors share one limit of 90 ms, `kMaxTotalLag` |
| 980007824: the time was 110 ms late, where the guarantee allows 198 ms | Both clocks of a primary ran at 0.917, and its only witness's replies took 98 ms. The link was cut before that delay ended, so the last sample was a delayed one. The checker dropped the delay after 250 ms, although the primary still extrapolated from that sample | `ClockToleranceLog` retains a delay while the time is confirmed and no sample can arrive |
| 980024151: a shard did not recover | The shard's log listed a spare as a learner, which had since joined another shard. The simulated operator named it as a running member, so `CLUSTER RECOVER` waited for it. The CLI compares the shard ID, and would not name it | The simulated operator compares it too |

**Cost.** While two wall clocks are 80 ms apart and no third answers, requests wait for a round trip once the primary's wall clock has
gained 10 ms on its monotonic one.

**Tests.** `SlowMonotonicClockDoesNotProlongALateConfirmation`, which measured 154 ms before the fix, and
`RetainsADelayOnlyWhileNoSampleCanFollowTheDelayedOnes`. The operator's fix was checked only with its seed.
