# A write with a past deadline dropped or misordered `expired`

**Found by** an independent tester (a model). It showed with `RESTORE` and `HSETEX` on a key that had just expired.

**Cause.** A change of an expired key records `expired`. `RESTORE` made that change while events were suppressed, and `HSETEX` recorded
its events without a change.

**Fix.** Both delete the expired key first. `COPY`, the only other command that suppresses events, already did.

**Test.** `PubSubTest.WriteWithAPastDeadlineAnnouncesTheExpiryOfTheOldKeyFirst`.
