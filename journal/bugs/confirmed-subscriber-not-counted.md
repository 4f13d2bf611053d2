# PUBLISH did not count a confirmed subscriber

**Found by** an independent tester (a model), as a regression. Beside cross-shard writes, `PUBLISH` returned 0 for a subscriber that
got the message, if a second subscription had followed within 2 ms.

**Cause.** A member kept one deferred count for each topic. A later report replaced its time, so the first subscriber was confirmed at
its own barrier, but counted at the next.

**Fix.** Each deferred count keeps the time of its first report.

**Cost.** One time for each deferred count.

**Test.** `SubscriptionStartTest.ConfirmedSubscriberIsCountedWhileALaterOneAwaitsAPrepare`.
