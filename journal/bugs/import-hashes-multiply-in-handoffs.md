# Concurrent handoffs each copied all import hashes

**Found by** an independent tester (a model). After 50,000 imports of the same 300 slots, moving those as 300 jobs stalled the source.

**Cause.** Each decision stores and sends every hash of its slots, and any number of jobs was decided at once.

**Fix.** A job does not freeze its slots while the running handoffs may carry 1 MiB of hashes together. The tester's longest write outage is now 0.16 s.

**Cost.** With 131,072 hashes or more, handoffs to one target run in turn. The estimate counts the hashes of all slots.

**Test.** `HandoffsWithManyFingerprintsRunInTurn`.
