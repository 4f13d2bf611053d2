# `SCRIPT LOAD` of a known script reached one node

**Found by** an independent tester (a model). `EVALSHA` through a second proxy then got `NOSCRIPT`.

**Cause.** The proxy broadcast only a script that was new to its cache, which `EVAL` fills too, and another proxy's `SCRIPT FLUSH` does not empty.

**Fix.** Each call goes to all nodes, except those that have yet to answer one for the same script. Cost: a request to each node per call.

**Test.** `RepeatedScriptLoadReachesEveryShard` in `tests/unit/proxy/transaction_test.cpp`.
