# go-redis applies pipelined writes twice

**Found by** a developer (a model), from a lead. go-redis 9.24.1 incremented counters on real processes, with the settings of the manual.
The table counts the calls that succeeded with a value above the number of calls, in one run each.

| Fault | Cluster client: command, pipeline, transaction | Plain client and proxy: the same |
|---|---|---|
| None, 60 migrations, or 9 leadership transfers | 0, 0, 0 | 0, 0, 0 |
| Primary killed | 0, 0, 0 | 0, **1**, 0 |
| Primary paused | **3**, 0, 0 | 0, 0, 0 |
| 30 times `CLIENT KILL` on the primary | **50**, **26**, 0 | 0, **13**, 0 |
| A slot stays `migrating` for 6 s | 0, 0, 0 | 0, **2**, 0 |
| Another shard is down | 0, 0, 0 | 0, **26**, 0 |

**Cause.** The library resends after a lost connection, and resends a whole pipeline if its first reply is `TRYAGAIN` or `CLUSTERDOWN`.
Those errors say only that this one request was not applied.

**Remedy.** With `MaxRetries: -1` the plain client repeated nothing in any row, so docs/guide/clients.md now requires it. `MaxRedirects: -1` does
the same for the cluster client, but 38% of its commands then failed during migrations. Other error codes in the proxy would avoid the
resend, but both codes are released, and a lost connection to the proxy would still cause it.

**Test.** CI has only go-redis 5, so `test_retry_rule_of_go_redis_applies_each_write_once` (expected to fail) imitates the rule of version 9.
