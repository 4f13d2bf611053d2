# A lagging replica's old message closed a proxy's subscribers

**Found by** simulator seed 400010108 at 90abfe1, before its first fault.

**Cause.** The primary's feed began at entry 17 and a replica's at 15. After a migration, the replica sent the messages of entry 16. They were no duplicates,
so they counted as overtaken by the target's, although they preceded the subscription.

**Fix.** The proxy drops an overtaken batch of an entry that other feeds have already covered. No cost.

**Test.** `LateCopyOfAMessageBeforeTheSubscriptionClosesNoSubscriber`.
