# A primary missed a pause

**Found by** an independent tester (a model). With the link between its replicas cut, a primary was paused for 12 s with both
clocks stopped. A checkout then succeeded 10 s after its hold's deadline.

**Cause.** The primary saw no gap, and a replica's acknowledgement released the reply whatever its clock showed.

**Fix.** A pre-vote, or a reply whose wall clock has gained 250 ms, makes the primary suspect a pause. It runs and
acknowledges nothing until a round trip has confirmed the time, and steps down if that time was behind.

**Second find.** With all members paused, the checkout still succeeded, for three reasons:

| Cause | Fix |
|---|---|
| The sign was the earlier of a member's wall clock and its shard time, which omits that member's own pause | The wall clock alone |
| A read index request carried no clock, so a replica's barrier returned the time of the pause | It carries the wall clock |
| The primary stepped down, but released the reply when its successor committed the entry | The reply is `UNKNOWN` |

**Still open.** A write that arrives before any sign runs at the old time and is replicated, so it can take effect. No client has
seen the key expire by then, so no seat is sold twice. Neither the primary nor a replica can tell this write from one that ran just
before the pause, but a fix is possible. Two are left to try. Their costs are estimates, since neither was built:

- A round trip between the receipt of each write and its execution. Every write pays that.
- A replica rejects entries whose time is 250 ms behind its own, until the primary has checked its time, and the primary
  truncates its log if it has missed a pause. Every slow command on either node makes entries that late, and a busy replica
  would reject every other window. That ordinary case would pay for a rare one.

**Cost.** Requests wait for a round trip after a member's first pre-vote, and after a forward step of its wall clock.

**Tests.** `MissedPauseTest`, `test_checkout_fails_after_a_pause_of_all_members_that_the_primary_missed`, and for the open part
`test_checkout_after_a_missed_pause_has_no_effect`, which is expected to fail.
