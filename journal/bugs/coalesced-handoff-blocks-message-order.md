# Coalesced handoffs deadlocked with the order of messages

**Found by** an independent tester (a model), as a regression. A subscriber's proxy was paused during more than 32 migrations, while
one connection published on alternating shards. The subscriber got nothing for 10 s, and was closed.

**Cause.** A coalesced handoff makes an early entry of the target await a late position of the source. The source's entries awaited the
target by `PUBSUB FOLLOW`. No check followed both kinds of dependency.

**Fix.** A chain of `PUBSUB FOLLOW` positions proves that the target's entry committed before the rest of the source's log. That entry
then passes the handoff, which stays in force for later entries. The order is exact, so no subscriber is closed.

**Cost.** A walk of that chain while a handoff holds back an entry, not measured.

**Test.** `MessageOrderTest.CoalescedHandoffsKeepTheOrderForALaggingProxy`.
