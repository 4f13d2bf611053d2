# After a `WATCH` had got `OOM`, the transaction ran without it

**Found by** an independent tester (a model), from the code. A client that pipelines `WATCH` with its read, and checks only the read's
reply, overwrites another client's write. Since [the queue limit is exact](transaction-queues-exceed-limit.md), other clients' load
can cause this for a `WATCH` of one key.

**Cause.** The refusal left no state.

**Fix.** The keys count as changed until `EXEC`, `DISCARD` or `UNWATCH`. A later `WATCH` does not end that, because it may name other keys.

`CROSSSLOT` and invalid arguments still leave no state, as in Valkey: see [proxy-refused-watch.md](proxy-refused-watch.md). They
do not depend on the load, and that connection's later transactions must work.

**Cost.** A client that repeats the `WATCH` without `UNWATCH` gets one needless null.

**Test.** `WatchThatGetsOomFailsTheNextTransactionOnNodesAndProxies` in `tests/unit/proxy/transaction_test.cpp`.
