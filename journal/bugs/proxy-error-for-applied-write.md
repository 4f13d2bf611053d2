# The proxy answered an error to an applied write

**Found by** an independent tester (a model). Above `max-input-memory`, 3 to 13 of about 210 refused keys existed.

**Cause.** An evicted client gets an error only if it has no output charge, and a request that had just been forwarded was
not charged yet.

**Fix.** An eviction first updates the charge, which includes a running cluster operation or broadcast.
Such a client is closed without a reply.
No cost.

**Test.** `WriteThatGetsAnErrorWasNotForwarded` in `tests/unit/proxy/memory_limit_test.cpp`.
