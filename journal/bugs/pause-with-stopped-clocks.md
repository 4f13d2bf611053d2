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

**Third fix.** A write that arrives before any sign runs at the old time and is replicated, so the successor committed it. Now a primary
that steps down with such writes starts an election at once. If it wins the directly following term, its first entry replaces all that it
had not committed. That is safe: only the leader of a term commits in it, this process was that leader, and no term lies in between.
As an experiment, primaries took this path at random, 14 times in one sampled seed. All of 1,500 simulator seeds passed.

**Still open.** If that primary fails or loses the election, the winner commits the write. No client has seen the key expire by then, so
no seat is sold twice. No rule of the successor can prevent this. In these two runs all members pause, the replicas
receive and acknowledge the same entry afterwards, and the primary dies before its next message:

| The primary's clocks | The write arrives | The primary | The successor must |
|---|---|---|---|
| Stop | After the pause | Answers nothing | Discard it |
| Run | Just before the pause | Commits it, and answers | Keep it |

The replicas' states are equal. So a full fix must forbid the second run: either a round trip precedes the execution of every write, or
no entry that arrives late commits before a second exchange. Every write would pay for the first, which was not built.

**Attempt.** The second is `experiments/drop-late-entries.patch`. After a silence of its primary, a replica drops entries until the primary has echoed a
later clock reading, which it does only at a confirmed time. A dropped entry is a lost message, so it needs no durable mark. All results are simulated:

| Silence | Write after a pause of 1.5 s | Other unit tests | 300 simulator seeds |
|---|---|---|---|
| 250 ms | No effect | All three writes of `WriteRunsBetweenSlowRequestsAlthoughBothReplicasAreBusy` get no reply in 10 s. Seed 420 of `RandomFaultsTest` waits for an operator | Pass |
| 1 s | No effect | With heartbeats of 2 s, a failover takes over 1 s. Seed 420 fails too | Not run |
| 1 s, and at least 10 heartbeats (the patch) | No effect, but after pauses of 600 and 900 ms it still commits | Those of `node` and `replication` pass | Pass |

With the patch, the first write after an ordinary pause of 1.1 s takes 52 ms instead of 2 ms. It was not adopted. The threshold that would cover short
pauses starves writes. The longer one only narrows the trigger, and makes replication depend on the clock protocol: after one silence, a replica that
gets no echo accepts nothing for the rest of the term. Left to try: that variant on real processes, with clock faults and overload.

**Cost.** Requests wait for a round trip after a member's first pre-vote, and after a forward step of its wall clock.

**Tests.** `MissedPauseTest`, `WriteAfterAMissedPauseHasNoEffect`, `test_checkout_fails_after_a_pause_of_all_members_that_the_primary_missed` and
`test_checkout_after_a_missed_pause_has_no_effect`. `WriteAfterAMissedPauseHasNoEffectIfThePrimaryDies` is expected to fail.
