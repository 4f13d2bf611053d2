# After `SPUBLISH`, a write that had got `UNKNOWN` could appear between two reads

**Found by** an independent tester (a model), from the code. A `READONLY` proxy connection read null from a replica, and later the value.

**Cause.** After `UNKNOWN`, reads go to the primary until it has answered a request with a key. A shard channel counts as a key, but the
reply to `SPUBLISH` awaits no commit.

**Fix.** That reply no longer counts.

**Test.** `MessageDoesNotSettleAnUnknownWrite` in `tests/unit/proxy/request_order_test.cpp`.
