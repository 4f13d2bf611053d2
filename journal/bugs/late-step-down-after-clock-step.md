# A primary steps down late after a step of its clocks (open)

**Found by** simulator seed 700037116, on af4971b and on b204d86. A primary's clocks stepped forward by an hour, and 0.8 s later it stopped receiving
while it could still send. It stepped down only after 2.2 s, so writes stopped for longer than the promised 2 s. The seed reports no lost write.

**Cause.** Not confirmed. The step may count as a long round trip, which extends the timeout for a quorum.

**Open.** No fix was attempted, and it was not tried on real processes.

**Test.** `simulation_failover_after_clock_step` expects that seed to fail.
