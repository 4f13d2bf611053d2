# A new primary separated hot slots that a request spans

**Found by** an independent tester (a model). After a failover, a rare request on two hot slots got `MOVED`.

**Cause.** Only the memory of the primary that had run the request knew that the slots belong together.

**Fix.** The primary stores them in the record `placement/spanned-slots`: with the first such request, and then at most once per second while the set grows.

**Cost.** A read that is the first to span a slot causes one log entry. The slot now stays pinned across restarts, until it leaves the shard or joins a group.
The record does not follow a migration, and omits reads on replicas.

**Test.** `StayIfARequestHasSpannedThemOnAFormerPrimary`.
