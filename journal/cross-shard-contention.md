# Contention between cross-shard requests

**Problem.** Four connections on two proxies ran transfers (`MULTI`, scripts, `WATCH`), `MGET` of all accounts and `SMOVE` on four healthy shards.
Every reply was correct, but all connections stalled for 5 s at a time, until one got `TXCONFLICT`. Pipelines also got `TRYAGAIN`.

| Cause | Fix |
|---|---|
| A request waits for one key at a time. While the oldest waited for its second key, a younger one locked the first again, was refused because of the oldest one's locks elsewhere, and retried. The same could starve an `MGET` on one shard | A waiter *claims* each key that it has waited for (`LockClaims`) |
| Wait-die assumes that a holder waits only for locks. In a pipeline it also waits for earlier requests, of any age | No attempt holds locks behind a request for its decider that is idle, retried or held by the key order. A first decision with successors waits for 20 ms instead of 250 ms |
| A retried script counted any later request on any of its shards as having overtaken it | It reaches unnamed keys only on its decider |

Requests per second and the slowest batch, in one run each on a loaded machine:

| Pipeline depth, accounts | Before | With claims | With all three |
|---|---|---|---|
| 1, 8 | 230, 5.0 s | 1,480, 0.03 s | Not measured |
| 4, 8 | 350, 5.3 s | 850, 0.33 s | 1,740, 0.30 s |
| 16, 100 | 130, 5.2 s | 440, 1.15 s | 1,320, 0.56 s |

A backoff in the proxy was not built: it would end the livelock, but not the starvation by new transactions.

**What remains.** A decision can still wait behind a request that is waiting for a lock for the first time. Such a cycle lasts 100 ms if the
proxy holds the decision, and 250 ms if it has sent it. Ending the second sooner needs a request that makes a participant ask its decider at once.
