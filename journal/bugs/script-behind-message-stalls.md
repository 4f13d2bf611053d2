# A pipelined message and script got CLUSTERDOWN

**Found by** an independent tester (a model), as a regression. A connection that had run a script on one shard pipelined a message and
a script for another. Both stalled for 5 s.

**Cause.** The script was sent as unordered, which a node applies to all unexecuted input of the circuit. So it refused the message's
`PUBSUB FOLLOW`. The proxy skips that reply, and so repeated the same requests.

**Fix.** That refusal counts as the request's own, after which the connection's scripts are ordered like messages.

**Cost.** One retry for each such connection.

**Test.** `MessageOrderTest.ScriptThatIsPipelinedBehindAMessageRuns`.
