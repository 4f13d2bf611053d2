# Two pipelines deadlocked until their prepares timed out

**Found by** a developer (a model) who measured contention. Two connections each had a decision behind a plain request, which waited for the
other's lock. Both stalled for 250 to 320 ms.

**Cause.** Wait-die orders the waits for locks, but not the wait of a decision for the requests before it on its circuit.

**Fix.** A request that has waited 60 ms for a lock, and has a decision behind it, is refused like a conflicting decision. The proxy releases the
prepares of the later decisions, and starts none for that shard until the request is answered. So the deadlock still forms, but lasts 60 ms.

**Rejected.** Refusing at once: on a multiplexed connection nearly every lock wait has a decision behind it. Letting the proxy abort a late
decision: it cannot tell a lock from a slow commit.

**Cost.** If a lock lasts over 60 ms, the decisions behind its waiter are prepared again. A proxy of 0.4.0 keeps sending them behind the request,
so that gets `CLUSTERDOWN` after the retry timeout, instead of `LOCKED`, while a decider is down.

**Test.** `DecisionsBehindWaitingRequestsDoNotDeadlock`, which was an expected failure.
