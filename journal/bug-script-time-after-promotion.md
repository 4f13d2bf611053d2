# `TIME` in a script goes backward after a promotion (open)

**Found by** an independent tester (a model). A primary with fast clocks was killed. On a connection to its successor, `TIME` in a script
was then earlier than before.

**Cause.** A replica reports an extrapolated time that no entry holds, and its promotion resets the time to the last report. A primary's
transaction or script reports its exact shard time, so it is exempt from [the connection's lower bound](bug-replica-time-goes-backward.md).

**Left to try.** No fix was tried. The transaction could wait until the shard time reaches the connection's last reported one. Reporting
that bound instead would contradict the deadlines that the same transaction sees.

**Test.** `ReplicaExpiryTest.TimeInAScriptDoesNotGoBackwardAfterAPromotion`, which is expected to fail. It steps the replica's own clock.
