# A closed client stayed connected behind an endless `WAIT`

**Found by** an independent tester (a model). Clients sent `WAIT 3 0` and 70 KiB of requests, and closed. They filled `maxclients` of a
node and of a proxy.

**Cause.** The limit of 10 s applied once the end of the input was read, but a waiting connection is not read beyond 64 KiB.

**Fix.** The limit applies from the hangup event. The proxy also closed such a client if any cluster-wide command was running at a check,
however briefly. It now times each command, as a node does.

**Cost.** Requests behind a command that waits for over 10 s after a hangup do not run, now whatever their size. If the pipeline exceeds
the socket's receive buffer too, no hangup arrives, and only TCP keepalive ends the connection.

**Tests.** `EndlessWaitEndsAfterAHangupBehindUnreadRequests` for both, and `RequestsBehindSeveralShortWaitsRunAfterAHangup`.
