# A proxied `WAIT` got a replica's error

**Found by** an independent tester (a model). 18 of 834 did so in 86 failovers.

**Cause.** The former primary wrote a plain error, which the proxy does not retry.

**Fix.** On a proxy's stream it redirects. Cost: the timeout starts again on the new primary.

**Test.** `WaitContinuesOnTheNextPrimary` in `tests/unit/proxy/cluster_operation_test.cpp`.
