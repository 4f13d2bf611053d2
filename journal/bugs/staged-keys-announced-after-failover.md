# A new primary announced keys that had expired while staged

**Found by** an independent tester (a model). 295,000 `expired` events followed an import and a failover.

**Cause.** Only the publishing primary knew the time of the import.

**Fix.** That time is a control record, which every member and checkpoint has.

**Cost.** A few bytes for each imported range of slots.

**Tests.** `PubSubTest.NextPrimaryAnnouncesNoKeyThatHasExpiredWhileStaged`.
