# A proxied `PUBLISH` overtook a retried write

**Found by** an independent tester (a model). A subscriber found no key in 47 of 60 migrations.

**Cause.** The message was ordered only when it was submitted. A refusal then sent the write to another shard.

**Fix.** The check is part of every send. No cost.

**Test.** `MessageWaitsForARedirectedWrite` in `tests/unit/proxy/request_order_test.cpp`.
