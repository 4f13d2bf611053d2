# INFO omitted the expiries by a deadline in the past

**Found by** an independent tester (a model). `PEXPIREAT` and `HPEXPIREAT` left `expired_keys` and `expired_fields` unchanged.

**Cause.** Only the background deletion counted.

**Fix.** The commands count too, unless they are rolled back. A participant of a cross-shard transaction still does not, because
it applies stored effects.

**Cost.** None.

**Tests.** `PubSubTest.DeadlineInThePastCountsAsAnExpiryUnlessItIsRolledBack`.
