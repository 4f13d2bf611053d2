# A proxy refused the library changes of a half-closed pipeline

**Found by** a tester (a model), as a regression of [an earlier fix](library-change-outlives-its-client.md). `FUNCTION FLUSH` and 30 loads,
sent as by `nc -N`, flushed the libraries and got `TRYAGAIN` for 12 to 19 loads.

**Cause.** A change counted as abandoned 50 ms after its arrival, including its wait for the connection's earlier changes.

**Fix.** Only a hangup that comes over 50 ms after a change cancels it. After an earlier hangup, the time counts from the preceding change's
start. If that took longer, the change waits 50 ms behind the last reply, to which a closed client answers with a reset. After a
reset, the time counts from the arrival again. The first version lacked that, and undid the later change in 18 of 18 rounds. Counting from that
reply without the wait was rejected: a closed client's next change would follow whatever it had sent during the slow one.

**Cost.** 50 ms for each change behind a slow request of a half-closed connection. One that itself waits over 50 ms for a node still gets
`TRYAGAIN`. The reset of a client with a round trip over 50 ms comes too late to cancel that change.

**Tests.** `ProxyLibraryOrderTest.AllChangesOfAHalfClosedPipelineRun` and `ChangeBehindASlowRequestAwaitsTheResetOfAClosedConnection`.
`PipelinedChangeUndoesALaterOneIfTheResetIsLate` is an expected failure. Until the reset, that client sends the same bytes as a half-closed one.
