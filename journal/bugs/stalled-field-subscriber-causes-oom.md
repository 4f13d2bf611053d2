# A stalled subscriber of `hexpired` made writes get `OOM`

**Found by** an independent tester (a model). The subscriber had 15 MB of unread events. Later, 1.3 million keys expired beside a current subscriber of
`expired`. Their deletion took 51 s instead of under 5 s, and three of four writes got `OOM` while `DBSIZE` was 0. No release had the bug.

**Cause.** [The pacing of `hexpired`](field-expiry-overruns-subscriber.md) slowed the deletion of keys too. Without further field events, the
subscriber never reached `max-subscriber-output`, so the slowdown had no end.

**Fix.** That pacing is reverted, and its bug is open again: a closed subscriber does less harm than refused writes.

**Rejected.** Counting the backlog only for 1 s after a `hexpired` event. One expiring field per second would still slow all keys down for hours.

**Test.** `StalledSubscriberOfFieldsKeepsTheFullRate`.
