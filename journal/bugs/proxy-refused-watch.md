# A refused `WATCH` broke a proxy connection's later transactions

**Found by** an independent tester (a model). They got null or `CROSSSLOT`.

**Cause.** The proxy recorded the watch before the reply, and kept it after an error.

**Fix.** A first `WATCH` that fails leaves no state. Cost: a second `WATCH` waits for the reply to the first. A transaction
that was pipelined behind a `WATCH` which then fails through a fault still returns null.

**Test.** `RefusedWatchAffectsNoLaterTransaction` in `tests/unit/proxy/transaction_test.cpp`.
