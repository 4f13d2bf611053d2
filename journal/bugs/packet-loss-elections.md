# Uniform packet loss caused elections

**Found by** a review of changed tests (by a model). `UniformSlownessMovesNothing` had been changed to allow elections in its
first second. Even so it failed in 11 of 403 seeds, and 356 had an election.

**Cause.** The election timeout of 180 ms was below one TCP retransmission timeout (200 ms) plus a heartbeat interval.

**Fix.** The default is 300 ms. All 403 seeds pass without any election.

**Cost.** A silent primary is replaced after 300 to 350 ms instead of 180 to 210 ms, and two tests of that time changed
accordingly. A killed process is still replaced at once.

**Tests.** `UniformSlownessMovesNothing`, with its original assertion.
