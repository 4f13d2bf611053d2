# A node spun while the host rate delayed an import

**Found by** simulator seed 400001818 on 90abfe1: "the event loop spins without input".

**Cause.** The transfers use the running time, which omits pauses. The wait queue took an import's resume time for a monotonic time.
After any pause it lay in the past, so the node retried without sleeping. No other time leaves `TransferManager` unconverted.

**Fix.** The wait queue converts it with `compute_wakeup`.

**Test.** `NodeThatWasPausedSleepsWhileTheHostRateDelaysACommand` in `tests/unit/node/import_source_test.cpp`.
