# Slow clocks beside a dead member kept holds alive

**Found by** an independent tester (a model). With one member dead and both clocks of another at half rate, a hold of 10 s
was returned 9.9 s after its deadline.

**Cause.** Of two members the slower one counted, however far their wall clocks were apart.

**Fix.** The [rule for two wall clocks](clock-step-after-rate-verdict.md).

**Cost.** Two members cannot attribute a fault that affects both clocks of one alike, so the shard then waits for the third
member or a corrected clock.

**Tests.** `ClockFaultTest.OnAReplicaWithOneMemberDown`, which now bounds the error of slow clocks by 100 ms, and
`test_two_members_whose_clocks_disagree_wait_for_the_third`.
