# Slow reads blocked large writes during a checkpoint

**Found by** an independent tester (a model). One client repeated `SCAN COUNT 500000` on a replica that wrote a checkpoint. A single
`SET` of 64 KiB on the idle primary waited for 32 s.

**Cause.** Every slow batch extended the time that is reserved for the stream, but only writers wait in that time.

**Fix.** A batch within the reserved time extends it only if it is a bulk write. So writers get a turn after each reservation.

**Test.** `StreamPacerTest.WritersGetTurnsBetweenSlowReads`.
