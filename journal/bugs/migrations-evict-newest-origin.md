# Migrations made the newest origin uncertain

**Found by** an independent tester (a model). After five large imports, a sixth was interrupted and single slots migrated. The sixth then refused to resume.

**Cause.** A handoff appends its origins, and the size limit made origins uncertain in stored order. [Larger origins](recreated-key-hides-emptied-slot.md) exposed that.

**Fix.** The limit selects the lowest sequence first. `slotkv import` chooses one above all in the cluster. The stored order, on which digests depend, is unchanged.

**Cost.** Another loader that numbers each name from 1 loses the details of its origins first.

**Test.** `ImportOriginsTest.MigratedOriginsDoNotMakeANewerOneUncertain`.
