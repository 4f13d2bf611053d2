# The clock checker forgot a fault during an election

**Found by** the simulator seed 42003469 at b78f55f2. It is a bug of the checker.

**Symptom.** A new primary's time was 101 ms late, against a tolerance of 100 ms. Its clocks had stepped and been corrected 1.1 s earlier, and a link
had a delay of 99 ms throughout. For that, the manual allows about 100 ms plus the one-way delay.

**Cause.** A delayed sample cannot correct such an error, so the checker keeps a fault in force while a delay lasts. But only a serving primary renews it, for
250 ms at a time, and this shard had none for 517 ms.

**Fix.** A fault that was in force at the previous primary's last iteration is renewed if the next one starts with a delay.

**Cost.** After such an election, the checker allows the documented delay where it allowed none. Its other tolerances are unchanged.

**Test.** `ClockToleranceLogTest.FaultOutlastsAnElectionOnlyIfNoPromptSampleHasCorrectedIt`.
