# Ticks throttled clients that wait for replies

**Found by** a benchmark against 0.3.0 (run by a model). A closed loop on three shards served 0.7 times the rate of that release.

**Cause.** `BatchPacer` compared the paced rate with the lower of two short probes, which other servers' ticks also lowered.

**Fix.** All servers measure both modes at the same times, and `CommitPacer` is deleted. See [pacing-trials.md](../pacing-trials.md).

**Test.** `BatchPacerClusterTest`.

**Cost.** Closed loops use more CPU time for each operation. All loads run for 0.8% of the time in the mode that does not suit them.
