# An invalidation waited for a slow reply without a limit

**Found by** an independent tester (a model), from the code, and then shown on a running cluster.

| Pipeline of a tracking client | Stale for |
|---|---|
| Through a proxy: a slow write, `GET`, and a slower write to another shard | As long as the second write takes: 4 s under `CLIENT PAUSE 5000 WRITE` |
| On a primary that is cut off: a write and `BLPOP` | 2.9 s, against 1.15 s without `BLPOP` |

**Cause.** The invalidation of all keys that overtakes a slow reply was sent once, so the client cached the outdated reply to `GET` after it.
It was never sent to a blocked client, although on a node a push still waits for the held replies before the blocked command.

**Fix.** One predicate says whether pushes are held, and the invalidation of all keys repeats every 250 ms while they are.

**Tests.** `test_invalidation_behind_two_slow_replies_is_overtaken_twice` in `tests/integration/test_tracking.py`, and
`CutOffPrimaryClearsTheCacheOfABlockedClientWithAnUncommittedWrite` in `tests/unit/proxy/tracking_test.cpp`.
