# A proxy refused the library changes of a half-closed pipeline

**Found by** a tester (a model), as a regression of [an earlier fix](library-change-outlives-its-client.md). `FUNCTION FLUSH` and 30 loads,
sent as by `nc -N`, flushed the libraries and got `TRYAGAIN` for 12 to 19 loads.

**Cause.** A change counted as abandoned 50 ms after its arrival, including its wait for the connection's earlier changes.

**First fix.** The time counted from the preceding change's start, and a change behind a slow request waited 50 ms for the reset of a closed client.
A later reset came too late.

**Fix.** [The client's presence](library-change-outlives-its-client.md) replaces the time limit.

**Cost.** For a primary of 0.4.0, a change behind one that took over 50 ms is still refused.

**Tests.** `ProxyLibraryOrderTest.AllChangesOfAHalfClosedPipelineRun`, `ChangeBehindASlowRequestDoesNotUndoALaterOne` and
`PipelinedChangeDoesNotUndoALaterOneIfTheResetIsLate`.
