# `TIME` in a script went backward after a promotion

**Found by** an independent tester (a model). A primary with fast clocks was killed. On a connection to its successor, `TIME` in a script
was then earlier than before.

**Cause.** A replica reports an extrapolated time that no entry holds, and its promotion resets the time to the last report. A primary's
transaction or script reports its exact shard time, so it is exempt from [the connection's lower bound](replica-time-goes-backward.md).

**Fix.** Such a transaction or script is rolled back, and runs again once the shard time has reached the connection's last reported one.

**Rejected.** Reporting that bound instead would contradict the deadlines that the same transaction sees.

**Cost.** The request waits for the former error, and can run several times. Beyond 2 s, `TIME` returns `TRYAGAIN`.

**Test.** `ReplicaExpiryTest.TimeInAScriptDoesNotGoBackwardAfterAPromotion`. It now steps both clocks, because a replica
[detects a step of one](replica-time-during-dispute.md).
`TimeInAScriptIsRefusedWhileTheShardTimeIsFarBehindTheConnection` covers `TRYAGAIN`.
