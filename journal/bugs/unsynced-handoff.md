# A power loss undid one side of a handoff

**Found by** an independent tester (a model). With `--durability replicated`, a power loss of all machines soon after a migration left
a slot with two owners or none.

**Cause.** That mode synced no log entry, so the source and the target each lost an arbitrary suffix of the protocol.

**Fix.** A node syncs its whole log before it acknowledges an entry with a slot state, a control record or a membership. Repairing the
slot afterwards from the map could not return the keys, which only the target still had.

**Cost.** In that mode each node decodes every entry once more, and migrations and imports wait for syncs. It was not measured.

**Test.** `ReplicatedDurabilityTest.MigratedSlotHasOneOwnerAfterAPowerLossOfAllMachines`.
