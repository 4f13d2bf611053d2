# A paused member lost its keyspace events

**Found by** an independent tester (a model). After a pause of 13 s, a replica's subscriber got 97 of 150 `expired` events.

**Cause.** A member's event classes were a lease of 10 s, after which the primary logged none.

**Fix.** The classes stay until the member withdraws them or leaves the shard. Only its effect on the rate of expiries lapses. From format version 3 a control
record has them, so a restarted primary knows those of a silent member, and a member that restarts without its setting withdraws them.

**Tests.** `PausedMemberKeepsItsEventClasses`, `RestartedPrimaryKnowsTheEventClassesOfAPausedMember` and `MemberThatRestartsWithoutItsEventClassesWithdrawsThem`.
