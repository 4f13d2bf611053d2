# Each pipelined `EVALSHA` of a missing script waited for its own round

**Found by** an independent tester (a model), as a regression of the fix for a [missed `SCRIPT LOAD`](missed-script-load.md).

**Symptom.** With one of two shards down, 50 pipelined misses took 5.0 s on the other, through its primary, a replica or a proxy. Beside a
shard with flushes of 30 ms, 100 misses took 3.1 s.

**Cause.** A request counted as arrived when it first ran, so no earlier round covered it. And a node that no shard had answered waited for the whole
timeout in each round.

**Fix.** When a request waits, the node records the time by which its connection's buffered input had arrived. All of that input shares the next round.
A proxy sends a client's misses one at a time, so a round that no shard has answered also covers the next 100 ms, or until a late answer.
Sharing the request's timeout would not do: it also dates the input that arrives during the round to before it.

The tester's scripts then took 0.1 s on each route, and 0.03 s beside the slow shard.

**Cost.** A shard that was cut off can answer `NOSCRIPT` for 100 ms longer after its return. Each request has one more comparison, and each connection 16 bytes.

**Open.** Through a proxy that lacks the script too, each pipelined miss still takes one round while other shards answer, because the node does not learn when it
reached the proxy. `MissingScriptTest.SlowShardDelaysFewMisses` is an expected failure.

**Tests.** `MissedScriptTest.PipelinedMissesShareRounds` and `MissedScriptTest.IsolatedShardDelaysConsecutiveMissesOnce`.
