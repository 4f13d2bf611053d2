# The proxy dropped the requests of a client that closed without reading

**Found by** an independent tester (a model). A node and Valkey run them.

**Cause.** An early reply made the client's kernel reset the connection, and the proxy then aborted it.

**Fix.** A broken connection counts as the end of its input, and its replies are discarded. No cost.

**Test.** `ReceivedRequestsRunAfterTheClientHasClosed` in `tests/unit/proxy/request_order_test.cpp`.
