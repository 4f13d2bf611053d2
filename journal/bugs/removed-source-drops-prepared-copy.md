# A recovered target dropped the slots of a removed source

**Found by** a tester's lead, and reproduced in the simulator (both by models). The survivor had a job's prepared copy, but not its
activation. The source had been removed, and one of the slots had migrated again. No shard served the job's other slots afterwards.

**Cause.** Without a source, the target activated a job only if the map had its handoff for every slot.

**Fix.** A job is atomic, so one such slot suffices if each of the others has a later epoch. Those are
[disputed](slot-activated-twice.md) before any request runs.

**Cost.** As for [a repeated decision](recovered-target-drops-prepared-copy.md).

**Test.** `RecoveredShardTest.TargetOfARemovedSourceKeepsThePreparedSlotsThatHaveNotMovedOn`.

Two more leads were dismissed from the code, without a run:

- A published term that no replica holds would let a recovery truncate a quorum's log. But a primary publishes only after the first entry
  of its term has committed.
- Imports can commit between the size check of their hashes and the handoff. But the check leaves 32 MiB of room for the duration of one commit.
