# A proxied `EVALSHA` got a needless `NOSCRIPT`

**Found by** an independent tester (a model). It followed a `SCRIPT EXISTS` of 1, or a node's eviction of a script that the
proxy had.

**Cause.** One shard answered `SCRIPT EXISTS`. Only a stream's last request could be retried, because later ones had run.

**Fix.** `SCRIPT EXISTS` denies what the proxy cannot load. A node treats `NOSCRIPT` as a refusal, and runs nothing behind
it. Cost: a refusal would end a watch, so under `WATCH` the source accompanies each `EVALSHA`.

**Test.** `PipelinedEvalshaRunsInOrderAfterTheNodeHasLostTheScript` and `ScriptExistsOnlyIfTheProxyCanLoadItOnEveryNode` in
`tests/unit/proxy/transaction_test.cpp`.
